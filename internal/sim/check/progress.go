package check

import (
	"slices"

	"driftwood.example/driftwood/internal/sim/consumer"
)

// progress is when the events of accounts that behaved were due, and when they were delivered.
type progress struct {
	byHost map[uint32][]consumer.Span
	// late has those of any host that a relay must deliver promptly, and that took longer than inFlight.
	late []consumer.Span
}

// progressOf takes accounts that have been judged.
func (h *history) progressOf(accounts []*account) *progress {
	p := &progress{byHost: map[uint32][]consumer.Span{}}
	for _, a := range accounts {
		for _, d := range a.delivered {
			if d.source == nil || len(a.faults) > 0 {
				continue
			}
			wait := consumer.Span{From: h.scheduled(d.source), To: d.arrived}
			p.byHost[d.source.Host] = append(p.byHost[d.source.Host], wait)
			if !d.source.Untimed && wait.To-wait.From >= inFlight {
				p.late = append(p.late, wait)
			}
		}
	}
	return p
}

// wasBehind reports whether the record shows that an event of a host could not have been sequenced between
// its due time and a later moment. Another event, due no later, must have waited that long too, so that silence
// alone shows nothing. And nothing that the host sent after it may have come through in good time.
func (p *progress) wasBehind(host uint32, wait consumer.Span) bool {
	waitedToo := func(other consumer.Span) bool { return other.From <= wait.From && other.To >= wait.To }
	passed := func(other consumer.Span) bool { return other.From > wait.From && other.To < wait.To-inFlight }
	own := p.byHost[host]
	return (slices.ContainsFunc(own, waitedToo) || slices.ContainsFunc(p.late, waitedToo)) && !slices.ContainsFunc(own, passed)
}
