package triage

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/sig/lanes"
)

const (
	// A group keeps one core busy for about a millisecond.
	groupItems = 32
	groupBytes = 256 << 10
	// fewestItems take longer than it does to wake another core. Groups are multiples of it, which fills the lanes.
	fewestItems = 16
	// lateTurn gives late events one turn in so many while live ones wait.
	lateTurn = 8
	// maxPassed is how many items may pass one that waits for others on its curve.
	maxPassed = 1024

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
	// One signature on P-256, the rare curve, costs as much as a full set of lanes, so those of small, late events are gathered.
	gathered      []*Item
	gatheredSince int // the turn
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
	q.turn++
	if q.live.len() == 0 || q.turn%lateTurn == 0 && q.late.len() > 0 {
		rota = &q.late
	}
	s := rota.pop()
	it := s.checks.pop()
	q.items--
	q.enrol(s, now)
	return it
}

// fill takes items until a group has the size wanted, and no lane of the common curve is empty.
func (q *checkQueue) fill(wanted int, now time.Time) []*Item {
	group := make([]*Item, 0, wanted+2*lanes.Width)
	for size := 0; q.items > 0 && (len(group) < wanted || len(group)%lanes.Width > 0) && size < groupBytes; {
		switch it := q.next(now); {
		case it.Source.dropped:
		case it.Late && it.key.IsP256() && it.Cost <= groupBytes/groupItems*2:
			group = append(group, q.gather(it)...)
		default:
			size += it.Cost
			group = append(group, it)
		}
	}
	if q.items == 0 || q.turn-q.gatheredSince > maxPassed {
		group, q.gathered = append(group, q.gathered...), nil
	}
	return group
}

// gather returns nothing until it has a full set of lanes.
func (q *checkQueue) gather(it *Item) (full []*Item) {
	if len(q.gathered) == 0 {
		q.gatheredSince = q.turn
	}
	q.gathered = append(q.gathered, it)
	if len(q.gathered) == lanes.Width {
		full, q.gathered = q.gathered, nil
	}
	return full
}

// NextChecks returns a group of items for one of so many workers to Verify, or
// nil. Groups are small while there is little to do, so that it is done in parallel.
func (c *Core) NextChecks(workers int, now time.Time) []*Item {
	q := &c.checks
	if q.items == 0 {
		return nil
	}
	group := q.fill(min(groupItems, fewestItems*(1+q.items/workers/fewestItems)), now)
	if len(group) == 0 {
		return nil
	}
	c.handedOut += len(group)
	return group
}
