package check

import (
	"cmp"
	"slices"
	"sort"

	"driftwood.example/driftwood/internal/sim/consumer"
)

const (
	// lookupTime is how much longer than its host's others an event may take, in microseconds.
	lookupTime = 500_000
	// replacedWithin is how long a host may keep the subscription of a failed node.
	replacedWithin = 10_000_000
	// redialTime is how long after a fault its hosts may still be waiting for their dials.
	redialTime = 30_000_000
	// A relay that is behind on one node delays at least one in so many events, and more than a straggler or two.
	leastShare, leastDelayed = 20, 3
)

// progress is when the events of accounts that behaved were due, and when they were delivered.
type progress struct {
	byHost map[uint32][]consumer.Span
	// timed has those of any host that a relay must deliver promptly, by due time. Late has those of them that took inFlight or longer.
	timed, late []consumer.Span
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
			if !d.source.Untimed {
				p.timed = append(p.timed, wait)
			}
		}
	}
	slices.SortFunc(p.timed, func(a, b consumer.Span) int { return cmp.Compare(a.From, b.From) })
	p.late = slices.DeleteFunc(slices.Clone(p.timed), func(wait consumer.Span) bool { return wait.To-wait.From < inFlight })
	return p
}

// wasBehind reports whether the record shows that an event of a host could not have been sequenced between its due time
// and a later moment. Nothing that the host sent after it may have come through by then. And since silence shows
// nothing, either another event, due no later, waited that long too (one of the same host, or one of a crowd), or the
// host itself saw that it had no reader.
func (h *history) wasBehind(host uint32, wait consumer.Span) bool {
	p := h.progress()
	waitedToo := func(other consumer.Span) bool { return other.From <= wait.From && other.To >= wait.To }
	passed := func(other consumer.Span) bool { return other.From > wait.From && other.To < wait.To-lookupTime }
	own := p.byHost[host]
	return !slices.ContainsFunc(own, passed) &&
		(slices.ContainsFunc(own, waitedToo) || slices.ContainsFunc(p.late, waitedToo) && p.crowdWaited(wait) || h.wasUnread(host, wait))
}

// wasUnread goes by a host's subscriptions. A fault must have cost the host its reader. Each subscription that had the
// event in time must have been given up, at once or because of a fault, and each later one must have asked for it again.
func (h *history) wasUnread(host uint32, wait consumer.Span) bool {
	all, clock := h.hosts[host].Subscriptions, h.HostClocks[host]
	for i, s := range all {
		got, end := max(s.From-clock, wait.From), int64(never)
		if s.To != 0 {
			end = s.To - clock
		}
		if i+1 < len(all) {
			end = min(end, all[i+1].From-clock)
		}
		switch {
		case got > wait.From && s.First-clock >= wait.From:
			return false
		case got > wait.To-inFlight:
			return h.faultBetween(wait.From-redialTime, wait.From+inFlight)
		case end-got >= inFlight && (end-got > replacedWithin || !h.faultBetween(got, got+inFlight)):
			return false
		}
	}
	return false
}

// faultBetween takes the word of late events for the faults that others caused.
func (h *history) faultBetween(from, to int64) bool {
	faults := h.Strikes
	if h.Disturbed && len(faults) == 0 {
		faults = h.progress().late
	}
	return slices.ContainsFunc(faults, func(fault consumer.Span) bool { return fault.From <= to && fault.To >= from })
}

// crowdWaited looks at the events that were due in the first second of a wait.
func (p *progress) crowdWaited(wait consumer.Span) bool {
	var all, delayed int
	for i := sort.Search(len(p.timed), func(i int) bool { return p.timed[i].From > wait.From }); i < len(p.timed) && p.timed[i].From <= wait.From+1e6; i++ {
		all++
		if p.timed[i].To >= wait.To {
			delayed++
		}
	}
	return delayed >= leastDelayed && delayed*leastShare >= all
}
