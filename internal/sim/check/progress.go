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
	// replacedWithin is how long a host may keep the subscription of a failed node. It is well below the half minute for which
	// a healthy node holds an event that it has read and doubts.
	replacedWithin = 10_000_000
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

// wasUnread goes by a host's subscriptions, in a run with faults. Each that could have brought the event in time soon
// ended or was replaced, as that of a failed node is, and the first that came too late asked for the event again.
func (h *history) wasUnread(host uint32, wait consumer.Span) bool {
	all, clock := h.hosts[host].Subscriptions, h.HostClocks[host]
	due, tooLate := wait.From+clock, wait.To+clock-inFlight
	for i, s := range all {
		if s.From > tooLate {
			return h.Disturbed && s.Cursor < due
		}
		end := cmp.Or(s.To, never)
		if i+1 < len(all) {
			end = min(end, all[i+1].From)
		}
		if end-max(s.From, due) > replacedWithin {
			return false
		}
	}
	return false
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
