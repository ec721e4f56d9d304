package check_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

func TestLimits(t *testing.T) {
	const zero = start / 1e6
	over := []check.Rule{check.Bounds}
	for name, c := range map[string]struct {
		change func(*world)
		want   []check.Rule
	}{
		"all kept":                  {func(*world) {}, nil},
		"a second resync":           {func(w *world) { w.feed[3] = w.sync(w.feed[3]) }, over},
		"too many exports":          {func(w *world) { w.ledger.Stats.ExportBytes = 101 }, over},
		"some were of greedy hosts": {func(w *world) { w.ledger.Stats.ExportBytes, w.ledger.Stats.GreedyExportBytes = 101, 1 }, nil},
		"connected late":            {func(w *world) { w.ledger.Hosts[0].LastConnected = start + 31e6 }, over},
		"never connected":           {func(w *world) { w.ledger.Hosts[0].LastConnected = 0 }, over},
		"too much memory":           {func(w *world) { w.memory[zero] = 1001 }, over},
		"too much growth":           {func(w *world) { w.memory[zero+30] = 701 }, over},
		"memory not measured":       {func(w *world) { w.memory = nil }, over},
		"a known account looked up": {func(w *world) { w.ledger.Lookups[7] = 1 }, over},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.scenario.Expect = scenario.Expect{Resyncs: 1, Exported: 100, ConnectWithin: 10 * time.Second, Memory: 1000, MemoryGrowth: 200, KnownIdentities: true}
			w.scenario.Misbehaviour = []scenario.Misbehaviour{{At: 10 * time.Second}}
			w.memory = map[int64]int64{zero: 100, zero + 9: 500, zero + 20: 700}
			w.outages, w.ledger.Hosts[0].LastConnected = []consumer.Span{{From: start + 19.5e6, To: start + 19.9e6}}, start+21e6
			w.ledger.Faults, w.ledger.Lookups = []record.Fault{{Resync: true}}, map[uint32]uint32{0: 3}
			w.feed[1] = w.sync(w.feed[1])
			c.change(w)
			rules, _ := w.judge()
			assert.Equal(t, c.want, rules)
		})
	}
}

func TestHostStatus(t *testing.T) {
	ledger := &record.Ledger{
		Hosts:  []record.Host{{Name: "well"}, {Index: 1, Name: "away", Fault: "host/vanish"}, {Index: 2, Name: "forger"}},
		Events: []record.Event{{Host: 2, Account: 5, Verdict: record.Forged}},
	}
	forgery, other := record.PLCDID(1, 5), record.PLCDID(1, 6)
	for name, c := range map[string]struct {
		host   string
		report check.HostReport
		want   int
	}{
		"all true":              {"well", check.HostReport{}, 0},
		"wrongly offline":       {"well", check.HostReport{Offline: true}, 1},
		"an invented refusal":   {"well", check.HostReport{RefusedDID: other, Refusal: "bad"}, 1},
		"its absence not shown": {"away", check.HostReport{}, 1},
		"no refusal":            {"forger", check.HostReport{}, 1},
		"the wrong account":     {"forger", check.HostReport{RefusedDID: other, Refusal: "bad"}, 1},
	} {
		reports := map[string]check.HostReport{"well": {}, "away": {Problem: "EOF"}, "forger": {RefusedDID: forgery, Refusal: "bad"}}
		reports[c.host] = c.report
		var findings check.Findings
		check.JudgeHostStatus(ledger, reports, &findings)
		assert.Len(t, findings.Violations(), c.want, name)
	}
}
