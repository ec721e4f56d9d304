package check

import (
	"slices"
	"sort"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
)

// judgeOps compares each delivered commit's ops with those that its host sent.
func (h *history) judgeOps() {
	for _, d := range h.events {
		if d.Kind == record.Commit && d.source != nil && d.Ops != d.source.Ops {
			h.findings.Add(Chain, "seq %d has other ops than its host sent", d.Seq)
		}
	}
}

// judgeLines compares the records witness with the whole feed, event by event. All other consumers of records are compared with it.
func (h *history) judgeLines() {
	oddRecords := map[uint32]bool{}
	for _, fault := range h.Ledger.Faults {
		oddRecords[fault.Account] = oddRecords[fault.Account] || hasOddRecords(fault)
	}
	rest := h.lines
	for _, d := range h.events {
		if len(rest) == 0 && d.Seq > h.linesPassed {
			return // judgeEnd finds what it never got
		}
		count := 0
		for count < len(rest) && rest[count].Seq <= d.Seq {
			count++
		}
		if problem := mismatch(d, rest[:count], d.source != nil && oddRecords[d.source.Account]); problem != "" {
			h.findings.Add(Records, "at seq %d of %s, the records feed %s", d.Seq, h.dids[d.DID], problem)
		}
		rest = rest[count:]
	}
	if len(rest) > 0 {
		h.findings.Add(Records, "the records feed has seq %d, after the whole feed's end", rest[0].Seq)
	}
}

// mismatch says how the lines differ from the event. A record that breaks the data model need not hash to its CID again.
func mismatch(d delivery, lines []frame.Line, oddRecords bool) string {
	var ops uint32
	for i, line := range lines {
		kind := d.Kind
		if kind == record.Sync && i < len(lines)-1 {
			kind = record.Commit // a #sync that stands for a commit gives its ops first
		}
		switch {
		case line.Seq != d.Seq:
			return "follows a seq that the whole feed lacks"
		case line.Kind != kind || line.DID != d.DID || line.Rev != d.Rev || line.Active != d.Active || line.TakenDown != d.TakenDown:
			return "has another kind, DID, rev or status"
		case line.Noted || line.WrongRecord && !oddRecords:
			return "has a record that is not the one its CID names"
		}
		if kind == record.Commit {
			ops = record.AddOp(ops, line.Op)
		}
	}
	switch {
	case ops != d.Ops:
		return "lacks, repeats, reorders or changes an op"
	case d.Kind != record.Commit && (len(lines) == 0 || d.Kind != record.Sync && len(lines) > 1):
		return "lacks or repeats the event"
	}
	return ""
}

func (h *history) linesAfter(seq int64) []frame.Line {
	return h.lines[sort.Search(len(h.lines), func(i int) bool { return h.lines[i].Seq > seq }):]
}

// eachOwedLine visits the lines that a consumer of records has passed, by their time or by their seq.
func (h *history) eachOwedLine(r *consumer.Record, filter *frame.Filter, after int64, owe func(seq int64, did, hash uint64)) {
	whole := r.Position()
	if !r.Spec.MustFinish() || r.Spec.Until > 0 || r.Ended != "" {
		whole-- // it may have stopped inside a commit
	}
	for _, position := range from(h.lineIndex.Wanted(filter), len(h.lines)-len(h.linesAfter(after))) {
		line := &h.lines[position]
		if line.Time > r.LastTime && line.Seq > whole {
			return
		}
		owe(line.Seq, line.DID, line.Hash)
	}
}

// judgeTakedowns returns the seqs at which a consumer got a takedown. Each must be the witness's, or follow a redaction of that seq's account.
func (h *history) judgeTakedowns(r *consumer.Record, filter *frame.Filter) map[int64]bool {
	seqs := map[int64]bool{}
	for _, t := range r.Takedowns {
		at := h.indexAfter(t.Seq - 1)
		redaction, redacted := h.redactions[t.DID]
		switch {
		case at == len(h.events) || h.events[at].Seq != t.Seq || h.events[at].DID != t.DID || seqs[t.Seq] || !filter.Wants(frame.Traits{DID: t.DID, Kind: record.Account}):
			h.findings.Add(SameBytes, "%s got a takedown at seq %d twice, for another account, or against its filter", r.Spec.Name, t.Seq)
		case redacted && redaction.From <= t.Arrived-r.Clock:
		case !h.witnessed(t, at):
			h.findings.Add(Redacted, "%s got a takedown in the place of seq %d, whose account had not been redacted", r.Spec.Name, t.Seq)
		}
		seqs[t.Seq] = true
	}
	return seqs
}

func (h *history) witnessed(t consumer.Takedown, at int) bool {
	next := h.linesAfter(t.Seq - 1)
	return h.events[at].Hash == t.Hash || slices.ContainsFunc(next[:min(1, len(next))], func(line frame.Line) bool { return line.Hash == t.Hash })
}
