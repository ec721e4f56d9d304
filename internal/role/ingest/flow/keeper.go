package flow

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// queueTarget is the wait that a full window may add to the way from the queue to the receipt.
	queueTarget = 80 * time.Millisecond
	// leastWindow has room for a few of the largest records.
	leastWindow = 4 << 20
)

// window bounds the bytes between the queue and their receipts, so that the node reads as fast as its
// cores, the stores and the sequencer finish, and no faster. It is resized once in each round trip.
type window struct {
	size, most, used int
	// base is what a trip takes with no queue. A slow disk or a far store must not shrink the window.
	base    time.Duration
	resized time.Time
	filled  bool // since then
}

func (w *window) confirm(trip time.Duration, began, now time.Time) {
	if began.Before(w.resized) {
		return
	}
	allowed := w.base + max(queueTarget, w.base/2)
	// If the least window is too slow, the wait is not of its making.
	if w.base == 0 || trip < w.base || trip > allowed && w.size <= leastWindow {
		w.base = trip
	}
	if w.filled {
		change := min(max(float64(allowed)/float64(trip), 0.7), 2)
		w.size = min(max(int(float64(w.size)*change), leastWindow), w.most)
	}
	w.resized, w.filled = now, false
}

// Pressure is what a node hears of the cluster beyond its receipts.
type Pressure struct {
	model.Following
	Disk      model.DiskShare
	Retention time.Duration
	Nodes     int // that read hosts
}

const (
	// PressureInterval is how often a queue is to be told the pressure.
	PressureInterval = 100 * time.Millisecond
	// delayTarget is for the median live consumer. Its delay is projected over the time that a change takes to show.
	delayTarget = 120 * time.Millisecond
	reaction    = 400 * time.Millisecond
	// These are bytes a second, summed over all consumers. The budget rests at the
	// first while it is not used, and consumers cannot cut it below the second.
	restingFanOut, leastFanOut = 2e9, 5e8
	// The bounds of that floor, for one node. A lone slow consumer does not stretch a drain over days.
	lowestFloor, highestFloor = 1e6, 1e7
	// The stores' free room lasts so long at the budget's rate, so a drain settles at the rate at which room is freed.
	roomHorizon = 30 * time.Second
	// budgetBurst is how long an unused budget adds up.
	budgetBurst = 100 * time.Millisecond
)

// budget is the bytes a second that hosts may send beyond their own pace.
// It starts low, since after a restart a crowd of consumers may be on its way back.
type budget struct {
	rate  float64
	bound model.Throttle // what set the rate
	left  float64
	at    time.Time

	spent float64 // since the last step
	used  float64 // a second, lately
	delay time.Duration
	heard time.Time
}

func (b *budget) refill(now time.Time) {
	b.left, b.at = min(b.left+b.rate*now.Sub(b.at).Seconds(), b.rate*budgetBurst.Seconds()), now
}

func (b *budget) spend(bytes int) { b.left, b.spent = b.left-float64(bytes), b.spent+float64(bytes) }

func (b *budget) step(p Pressure, now time.Time) {
	elapsed := max(now.Sub(b.heard), PressureInterval).Seconds()
	b.used += (b.spent/elapsed - b.used) / 3
	expected := p.Delay.Seconds() + (p.Delay-b.delay).Seconds()/elapsed*reaction.Seconds()
	b.spent, b.delay, b.heard = 0, p.Delay, now

	nodes, consumers := float64(max(p.Nodes, 1)), float64(max(p.Consumers, 1))
	if change := min(max(1+(1-expected/delayTarget.Seconds())/10, 0.7), 1.15); change < 1 {
		b.rate = min(b.rate, 1.25*b.used) * change
	} else {
		b.rate = min(b.rate*change, max(3*b.used, restingFanOut/consumers/nodes, 0.98*b.rate))
	}
	floor := min(max(leastFanOut/consumers/nodes, lowestFloor), highestFloor)
	b.rate, b.bound = max(b.rate, floor), model.ThrottleConsumers
	if room := float64(p.Disk.Free) / roomHorizon.Seconds() / nodes; room > 0 && room < b.rate {
		b.rate, b.bound = room, model.ThrottleRoom
	}
}
