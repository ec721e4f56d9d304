package check

import (
	"time"

	"driftwood.example/driftwood/internal/sim/record"
)

// baselineSeconds is how long before the first misbehaviour the memory is taken that it grows from.
const baselineSeconds = 2

// judgeLimits applies the limits that only some scenarios set.
func (h *history) judgeLimits(m Measures) {
	expect := h.Scenario.Expect
	if expect.Resyncs > 0 && m.Resyncs > expect.Resyncs {
		h.findings.Add(Bounds, "%d resyncs, over the limit of %d", m.Resyncs, expect.Resyncs)
	}
	if exported := h.Ledger.Stats.ExportBytes - h.Ledger.Stats.GreedyExportBytes; expect.Exported > 0 && exported > int64(expect.Exported) {
		h.findings.Add(Bounds, "%d MB of exports were fetched, over the limit of %d MB", exported/1e6, expect.Exported/1e6)
	}
	for _, d := range m.Drains[len(m.Drains)-len(h.stops()):] {
		if limit := expect.ConnectWithin; limit > 0 && (d.AllConnected < 0 || d.AllConnected > limit.Seconds()) {
			h.findings.Add(Bounds, "not every host was connected within %v of the start at %.0f s", limit, d.At)
		}
		if limit := expect.CaughtUpP99; limit > 0 && (d.MeanwhileP99 == 0 || time.Duration(d.MeanwhileP99) > limit) {
			h.findings.Add(Timely, "hosts that had caught up had no worst-10s p99 within %v during the drain at %.0f s", limit, d.At)
		}
	}
	if expect.KnownIdentities {
		h.judgeLookups()
	}
	if over := h.Ledger.Stats.OverLimit; over > 0 {
		h.findings.Add(Bounds, "the directory turned %d requests for /export away for passing its limit", over)
	}
	h.judgeMemory()
}

// judgeLookups allows one lookup for each #identity, and one more if a failure may have made the relay read it again.
func (h *history) judgeLookups() {
	allowed, troubled := map[uint32]uint32{}, map[uint32]bool{}
	for i := range h.Ledger.Events {
		if e := &h.Ledger.Events[i]; e.Kind == record.Identity {
			allowed[e.Account]++
			if h.Disturbed {
				allowed[e.Account]++
			}
		}
	}
	for _, fault := range h.Ledger.Faults {
		troubled[fault.Account] = true
	}
	for account, lookups := range h.Ledger.Lookups {
		if lookups > allowed[account] && !troubled[account] {
			h.findings.Add(Bounds, "%s was known, and was looked up %d times", record.PLCDID(h.Scenario.Seed, account), lookups)
		}
	}
}

func (h *history) judgeMemory() {
	expect, trouble := h.Scenario.Expect, h.Scenario.Load.Length()
	for _, m := range h.Scenario.Misbehaviour {
		trouble = min(trouble, m.At)
	}
	from, end := (h.Start+trouble.Microseconds())/1e6, (h.Start+h.Scenario.Load.Length().Microseconds())/1e6
	var before, after, peak int64
	for second, bytes := range h.Memory {
		peak = max(peak, bytes)
		switch {
		case second >= from && second < end: // the last second runs on into the replay
			after = max(after, bytes)
		case second < from && second >= from-baselineSeconds:
			before = max(before, bytes)
		}
	}
	if limit := int64(expect.Memory); limit > 0 && (peak == 0 || peak > limit) {
		h.findings.Add(Bounds, "a node had %d MB, and the limit is %d MB", peak/1e6, limit/1e6)
	}
	if limit := int64(expect.MemoryGrowth); limit > 0 && (before == 0 || after-before > limit) {
		h.findings.Add(Bounds, "memory went from %d to %d MB, and may grow by %d MB", before/1e6, after/1e6, limit/1e6)
	}
}
