// Package flow decides whose frame goes on next, and how many may. It is all the load control that intake has.
//
// Hosts take turns by deficit round robin, and two things limit the total. The window bounds
// what is on its way to a receipt. The budget bounds what hosts send beyond their own pace,
// and follows the consumers and the stores' room. Their own pace is assured up to a rate, and
// beyond it has leeway, which only most consumers together can cut. A host that waits is not
// read, so its backlog stays with it.
//
// It does no I/O and reads no clock. Nothing here is safe for concurrent use.
package flow

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/triage"
)

const (
	// quantum is a host's bytes in each round. Each frame counts frameCost more, for its signature and its claim.
	quantum, frameCost = 32 << 10, 4 << 10
	// MaxAhead is the most bytes that one host may have in the queue and still be read.
	MaxAhead = 512 << 10
	// retryInterval spaces the looks at hosts that could not go on.
	retryInterval = 10 * time.Millisecond
	// throttleMemory is how long the node counts as throttled after a host was reported so.
	throttleMemory = 1500 * time.Millisecond
)

// Queue holds the frames that have been read and may not yet go on.
type Queue struct {
	window   window
	polls    pollRoom
	budget   budget
	weights  weights
	leeway   leeway
	pressure Pressure
	born     time.Time
	ahead    int // the bytes that all lanes share

	// A listed lane is in one of these lists. Fresh ones had none a moment
	// ago and are under their share, so they go first, and may overdraw the window.
	fresh, round, next, stopped []*Lane
	lanes                       int
	virtual                     int64 // a lane has had its turn once it is served so far
	retried                     time.Time

	throttle    model.Throttle
	throttledAt time.Time
}

// NewQueue returns a queue that lets at most so many bytes be on their way, and keeps about as many itself.
// Fenced more may wait for a paced poll.
func NewQueue(memory, fenced int, now time.Time) *Queue {
	return &Queue{
		window: window{size: min(leastWindow, memory), most: memory},
		polls:  pollRoom{most: fenced},
		budget: budget{bucket: bucket{rate: crowdFloor, at: now}, bound: model.ThrottleConsumers, heard: now},
		born:   now, ahead: memory / 8,
	}
}

// Put adds a host's next item. If it returns a channel, the host must not be read until that is closed.
func (q *Queue) Put(l *Lane, it *triage.Item) <-chan struct{} {
	if !l.listed {
		l.listed, q.lanes = true, q.lanes+1
		if l.served = max(l.served, q.virtual-quantum); l.served < q.virtual {
			q.fresh = append(q.fresh, l)
		} else {
			q.next = append(q.next, l)
		}
	}
	l.items, l.bytes = append(l.items, it), l.bytes+it.Cost
	if l.bytes <= q.share() {
		return nil
	}
	if l.room == nil {
		l.room = make(chan struct{})
	}
	if q.Full() {
		l.stop(model.ThrottleBusy, it.Read)
	}
	return l.room
}

func (q *Queue) share() int { return min(MaxAhead, q.ahead/max(q.lanes, 1)) }

// Full reports whether the window is.
func (q *Queue) Full() bool { return !q.fits(q.window.limit()) }

// fits leaves out what waits for a paced poll. That takes memory, but says nothing of the relay's load.
// Nor does a slow quorum, so live hosts' bytes may wait with the leader for a while too.
func (q *Queue) fits(limit int) bool {
	used := q.window.used
	if q.pressure.Paced {
		used -= q.window.submitted
	} else {
		used -= min(q.window.submitted, q.window.slack)
	}
	return used < limit && q.window.used < q.window.most+q.polls.size
}

// Submitted takes a change in the window's bytes that have been sent to the leader, and have no receipt.
func (q *Queue) Submitted(bytes int) { q.window.submitted += bytes }

// Empty reports that no item waits. If one does, Take must be called again within some milliseconds.
func (q *Queue) Empty() bool { return q.lanes == 0 }

// Take appends the items that may go on now. Each one's cost must come back through Release.
func (q *Queue) Take(items []*triage.Item, now time.Time) []*triage.Item {
	q.budget.refill(now)
	q.leeway.refill(now)
	if now.Sub(q.retried) >= retryInterval && len(q.stopped) > 0 {
		q.round, q.stopped, q.retried = append(q.stopped, q.round...), nil, now
	}
	for {
		list := &q.round
		switch {
		case len(q.fresh) > 0 && q.fits(2*q.window.limit()):
			list = &q.fresh
		case len(q.fresh)+len(q.round)+len(q.next) == 0:
			return items
		case q.Full():
			q.window.filled = true
			return items
		case len(q.round) == 0:
			q.round, q.next, q.virtual = q.next, nil, q.virtual+quantum
		}
		l := (*list)[0]
		l.served = max(l.served, q.virtual-quantum)
		stop := false
		if l.served < q.virtual && len(l.items) > 0 {
			// The lane that empties the budget or the leeway ends its turn, or it would be first for all that comes.
			budget, leeway := q.budget.left, q.leeway.left
			if items, stop = q.serve(l, items, now); budget > 0 && q.budget.left <= 0 || leeway > 0 && q.leeway.left <= 0 {
				stop = false
			} else if !stop && len(l.items) > 0 {
				continue
			}
		}
		(*list)[0], *list = nil, (*list)[1:]
		switch {
		case stop && list == &q.fresh:
			q.stopped = slices.Insert(q.stopped, 0, l)
		case stop:
			q.stopped = append(q.stopped, l)
		case len(l.items) > 0:
			q.next = append(q.next, l)
		default:
			l.listed, l.items, q.lanes = false, nil, q.lanes-1
		}
	}
}

// serve appends a lane's first item, or reports that it must wait.
func (q *Queue) serve(l *Lane, items []*triage.Item, now time.Time) ([]*triage.Item, bool) {
	clock := now.Sub(q.born)
	if stop := l.forbidden(&q.pressure, now, clock); stop != 0 {
		l.stop(stop, now)
		return items, true
	}
	weight := q.weights.of(l, &q.pressure)
	leeway := leewayOf(l, weight)
	at := l.pace(leeway, q.leeway.regain, now, clock)
	if at == inLeeway && q.leeway.left <= 0 {
		at = budgeted
	}
	extra := at == budgeted
	if !l.flood.allows(weight, max(partOf(q.budget.rate, l, &q.pressure), ownRate*weight+leeway), q.polls.proven, &q.pressure, now) && at != assured {
		l.stop(model.ThrottleConsumers, now)
		return items, true
	}
	if extra && q.window.used >= max(q.window.most, q.polls.size) { // the rest spares live hosts a wait for two polls
		l.stop(model.ThrottleBusy, now)
		return items, true
	}
	if extra && !q.budget.collect(&l.owed) {
		l.stop(q.budget.bound, now)
		return items, true
	}
	it := l.pop(at, weight, now, clock)
	q.window.used += it.Cost
	switch q.charge(l, it.Cost, extra); at {
	case assured:
		q.weights.sent(l, it.Cost, &q.pressure)
	case inLeeway:
		q.leeway.take(it.Cost)
	case budgeted:
		q.budget.collect(&l.owed)
	}
	if l.room != nil && l.bytes <= q.share()/2 {
		close(l.room)
		l.room = nil
	}
	if l.room == nil {
		l.waited, l.waiting = l.wait(now), time.Time{}
	}
	return append(items, it), false
}

// charge takes bytes that are on their way to the consumers, or gives them back.
func (q *Queue) charge(l *Lane, bytes int, extra bool) {
	q.budget.charge(l, bytes, extra)
	l.flood.charge(bytes)
}

// Release takes back the cost of an item. Bytes that are not stored reach no consumer, so they cost no budget.
func (q *Queue) Release(l *Lane, it *triage.Item) {
	q.window.used, l.pending = q.window.used-it.Cost, l.pending-it.Cost
	if !it.Prepaid() {
		q.charge(l, -it.Cost, it.Extra)
	}
}

// Stored charges for an item that has gone to the stores.
func (q *Queue) Stored(l *Lane, it *triage.Item) {
	l.Store(it.Cost - triage.ItemOverhead)
	q.polls.confirm(it.Cost)
	if !it.Prepaid() {
		q.charge(l, it.Cost, it.Extra)
	}
}

// Confirmed takes the mean moment at which a batch's items were admitted, and how long it waited for the directory's feed.
func (q *Queue) Confirmed(admitted time.Time, fenced time.Duration, now time.Time) {
	if trip := now.Sub(admitted) - fenced; q.pressure.Paced {
		q.polls.delayed(trip)
	} else {
		q.window.confirm(trip, admitted, now)
	}
}

// Durable takes that moment as the batch goes to the leader. Under paced polls it leaves the window then.
func (q *Queue) Durable(admitted, now time.Time) {
	if q.pressure.Paced {
		q.window.confirm(now.Sub(admitted), admitted, now)
	}
}

// Hear takes the pressure, once in each PressureInterval.
func (q *Queue) Hear(p Pressure, now time.Time) {
	if p.Disk.Free == 0 { // a new leader
		p.Disk = q.pressure.Disk
	}
	p.Accounts = cmp.Or(p.Accounts, q.pressure.Accounts)
	q.pressure = p
	q.weights.step(&p)
	q.window.giveSlack(q.weights.peak/float64(max(p.Nodes, 1)), p.Common().Delay, now)
	q.polls.step(&p)
	q.leeway.step(p, &q.budget, now)
	q.budget.step(p, now)
	if q.Surging(now) && len(q.stopped) > 0 && q.Throttle(now) != 0 { // it is not over because the consumers have halted it
		q.budget.surged = now
	}
}

// Limits returns the size of the window, and the budget's bytes a second.
func (q *Queue) Limits() (window int, budget float64) { return q.window.size, q.budget.rate }

// Throttle returns what has lately held hosts back for the whole node's sake.
func (q *Queue) Throttle(now time.Time) model.Throttle {
	if now.Sub(q.throttledAt) > throttleMemory {
		return 0
	}
	return q.throttle
}

// Surging reports that much of the traffic has lately been beyond the hosts' own pace, and so follows the consumers.
func (q *Queue) Surging(now time.Time) bool { return now.Sub(q.budget.surged) < surgeMemory }

// Report returns what has held a host back since its last report, and its use of the disk.
func (q *Queue) Report(l *Lane, now time.Time) (cause model.Throttle, use model.DiskUse) {
	if l.wait(now) >= noticeable {
		cause = l.throttle
	}
	if l.waited = 0; cause.Shared() {
		q.throttle, q.throttledAt = cause, now
	}
	return cause, l.diskUse(&q.pressure, now)
}
