package triage

import "time"

const (
	// A group keeps one core busy for about a millisecond.
	groupItems = 32
	groupBytes = 256 << 10
	// fewestItems take longer than it does to wake another core. Groups are multiples of it, which fills the lanes.
	fewestItems = 16
	// lateTurn gives late events one turn in so many while live ones wait.
	lateTurn = 8

	// A host whose refused events pass 1 MB a second for long is served with the late ones.
	wastePerByte = time.Microsecond
	wasteAllowed = 5 * time.Second
)

// checkQueue shares verification among hosts. They take turns, and those that
// have caught up go before those with a backlog.
type checkQueue struct {
	live, late fifo[*Source]
	items      int
	turn       int
}

func (q *checkQueue) add(it *Item, now time.Time) {
	s := it.Source
	s.checks.push(it)
	q.items++
	if !s.checking {
		q.enrol(s, now)
	}
}

func (q *checkQueue) enrol(s *Source, now time.Time) {
	s.checking = s.checks.len() > 0
	switch {
	case !s.checking:
	case s.checks.values[0].Late || s.waste.owed(now) > wasteAllowed:
		q.late.push(s)
	default:
		q.live.push(s)
	}
}

func (q *checkQueue) next(now time.Time) *Item {
	rota := &q.live
	if q.turn++; q.live.len() == 0 || q.turn%lateTurn == 0 && q.late.len() > 0 {
		rota = &q.late
	}
	s := rota.pop()
	it := s.checks.pop()
	q.items--
	q.enrol(s, now)
	return it
}

// NextChecks returns a group of items for one of so many workers to Verify, or
// nil. Groups are small while there is little to do, so that it is done in parallel.
func (c *Core) NextChecks(workers int, now time.Time) []*Item {
	q := &c.checks
	if q.items == 0 {
		return nil
	}
	group := make([]*Item, 0, min(groupItems, fewestItems*(1+q.items/workers/fewestItems)))
	for size := 0; q.items > 0 && len(group) < cap(group) && size < groupBytes; {
		if it := q.next(now); !it.Source.dropped {
			group = append(group, it)
			size += it.Cost
		}
	}
	if len(group) == 0 {
		return nil
	}
	c.handedOut += len(group)
	return group
}
