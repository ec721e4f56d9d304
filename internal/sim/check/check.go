// Package check judges a run against the relay's promises, from what the hosts sent and the consumers received.
// Apart from VerifySamples it does no I/O, and it shares no code with the relay.
package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// Rule names a promise, or another thing that a relay must not do.
type Rule string

// The rules.
const (
	SameBytes   Rule = "P1 same bytes at each seq"
	Chain       Rule = "P2 authentic and chained"
	RightHost   Rule = "P3 only the named host"
	Timely      Rule = "P4 latency"
	NoSkip      Rule = "P5 no silent skip"
	Absent      Rule = "consumer that never connected"
	Records     Rule = "records feed unlike the whole feed"
	TrueCopy    Rule = "application without a true copy"
	Redacted    Rule = "wrong redaction"
	Lost        Rule = "lost event"
	ThrownAway  Rule = "valid commit thrown away by a resync"
	Unannounced Rule = "change of identity with no #identity"
	Duplicate   Rule = "duplicate event"
	Resync      Rule = "needless resync"
	Stuck       Rule = "account not at its host's head"
	Recovery    Rule = "no recovery from a fault"
	Bounds      Rule = "over a limit of the scenario"
	HostStatus  Rule = "wrong host status"
	InvalidRun  Rule = "invalid run"
)

const maxExamples = 5

// Violation counts the breaches of one rule.
type Violation struct {
	Rule     Rule     `json:"rule"`
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
	// Troubles counts the breaches that concern an account, by what was done to it. A few examples could hide the rarer kinds.
	Troubles map[string]int `json:"troubles,omitempty"`
}

// Findings collects violations. It is safe for concurrent use, and its zero value is empty.
type Findings struct {
	mu     sync.Mutex
	byRule map[Rule]Violation
}

// Add notes one breach.
func (f *Findings) Add(rule Rule, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byRule == nil {
		f.byRule = map[Rule]Violation{}
	}
	v := f.byRule[rule]
	v.Rule = rule
	v.Count++
	if v.Count <= maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
	f.byRule[rule] = v
}

// countTrouble follows the Add of a breach that concerns an account.
func (f *Findings) countTrouble(rule Rule, trouble string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	v := f.byRule[rule]
	if v.Troubles == nil {
		v.Troubles = map[string]int{}
	}
	v.Troubles[trouble]++
	f.byRule[rule] = v
}

// Violations returns what was found, ordered by rule.
func (f *Findings) Violations() []Violation {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.SortedFunc(maps.Values(f.byRule), func(a, b Violation) int { return cmp.Compare(a.Rule, b.Rule) })
}

// Census counts the hosts that had a subscriber at one moment, and all subscriptions until then.
type Census struct{ At, Connected, Connections int64 }

// Input is the record of a run. Times are Unix microseconds on the coordinator's clock.
type Input struct {
	Ledger *record.Ledger
	// HostClocks holds, by host index, how far the host's clock was ahead.
	HostClocks map[uint32]int64
	// Records holds every consumer, and the final replays.
	Records []*consumer.Record
	// SyncLines holds what the records feed gave, after the run, at the seqs of UnwitnessedSyncs.
	SyncLines map[int64][]frame.Line
	// Crawled is when the relay was told of the hosts, and Start is time zero of the load.
	Crawled, Start int64
	// Outages are the times when the whole relay was down.
	Outages []consumer.Span
	// Strikes are the times when a fault was in force, if the simulator caused them.
	Strikes []consumer.Span
	// Redactions holds, by DID, the time from the request to its answer.
	Redactions map[string]consumer.Span
	// Censuses are in order of time.
	Censuses []Census
	// Memory holds the resident bytes of the largest node, by Unix second.
	Memory map[int64]int64
	// Disturbed says that nodes may have failed, and so cut connections without a word.
	Disturbed bool
	Scenario  *scenario.Scenario
}

// Judge adds every violation in a run to findings, and returns its measurements.
func Judge(in Input, findings *Findings) Measures {
	h := newHistory(in, findings)
	h.judgeAccounts()
	h.judgeOps()
	h.judgeLines()
	inParallel(in.Records, h.judgeConsumer)
	if outdated := in.Ledger.Stats.Outdated; outdated > 0 {
		findings.Add(InvalidRun, "hosts dropped events from their replay window %d times; raise network.replay_disk", outdated)
	}
	if len(h.events) == 0 {
		findings.Add(InvalidRun, "no event was delivered")
	}
	m := h.measure()
	h.judgeLatency("p99", m.All.P99, m.Small.P99, in.Scenario.Expect.P99)
	h.judgeLatency("worst-10s p99", m.All.WorstP99, m.Small.WorstP99, in.Scenario.Expect.WorstP99)
	h.judgeLimits(m)
	return m
}

// Owed counts the events and accounts for which the relay has yet to deliver something. It needs only the witnesses' records.
func Owed(in Input) int {
	var findings Findings
	newHistory(in, &findings).judgeAccounts()
	return findings.byRule[Lost].Count + findings.byRule[Stuck].Count
}

func (h *history) judgeLatency(name string, all, small Latency, limit time.Duration) {
	if limit == 0 {
		return
	}
	if time.Duration(all) > limit {
		h.findings.Add(Timely, "%s is %v, over the limit of %v", name, all, limit)
	}
	if time.Duration(small) > limit {
		h.findings.Add(Timely, "%s of small hosts is %v, over the limit of %v", name, small, limit)
	}
}
