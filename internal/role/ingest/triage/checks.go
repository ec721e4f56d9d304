package triage

import "driftwood.example/driftwood/internal/atproto/sig/lanes"

const (
	// A group keeps one core busy for about a millisecond.
	groupItems = 64
	groupBytes = 512 << 10
	// fewestItems take longer than it does to wake another core. Groups are multiples of it, which fills the lanes.
	fewestItems = 16
	// maxPassed is how many items may pass one that waits for others on its curve.
	maxPassed = 1024
)

// checkQueue shares verification among hosts. They take turns.
type checkQueue struct {
	rota  fifo[*Source]
	items int
	turn  int
	// One signature on P-256, the rare curve, costs as much as a full set of lanes, so those of small events are gathered.
	gathered      []*Item
	gatheredSince int // the turn
}

func (q *checkQueue) add(it *Item) {
	s := it.Source
	if s.checks.len() == 0 {
		q.rota.push(s)
	}
	s.checks.push(it)
	q.items++
}

func (q *checkQueue) next() *Item {
	s := q.rota.pop()
	it := s.checks.pop()
	if s.checks.len() > 0 {
		q.rota.push(s)
	}
	q.turn, q.items = q.turn+1, q.items-1
	return it
}

// fill takes items until a group has the size wanted, and no lane of the common curve is empty.
func (q *checkQueue) fill(wanted int) []*Item {
	group := make([]*Item, 0, wanted+2*lanes.Width)
	for size := 0; q.items > 0 && (len(group) < wanted || len(group)%lanes.Width > 0) && size < groupBytes; {
		switch it := q.next(); {
		case it.Source.dropped:
		case it.key.IsP256() && it.Cost <= groupBytes/groupItems*2:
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
func (c *Core) NextChecks(workers int) []*Item {
	q := &c.checks
	if q.items == 0 {
		return nil
	}
	group := q.fill(min(groupItems, fewestItems*(1+q.items/workers/fewestItems)))
	if len(group) == 0 {
		return nil
	}
	c.handedOut += len(group)
	return group
}
