package flow

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// queueTarget is the wait that a full window may add to the way from the queue to the receipt.
	queueTarget = 80 * time.Millisecond
	// The first items after a change meet the old queue, so they are not timed.
	settling = 20 * time.Millisecond
	// leastWindow has room for a few of the largest records.
	leastWindow = 4 << 20
	// An unused window shrinks, since an outage fills it and its end lets all of that out at once.
	unusedDecay = 0.98
	// A probe is one round trip with a window too small to make a queue.
	probeWindow, probeInterval = leastWindow / 4, 10 * time.Second
)

// window bounds the bytes between the queue and their receipts, so that the node reads as fast as its
// cores, the stores and the sequencer finish, and no faster. It is resized once in each round trip.
type window struct {
	size, most, used int
	submitted        int // of those used, the bytes that the leader has
	// base is what a trip takes with no queue. A slow disk or a far store must not shrink the window.
	base            time.Duration
	resized, probed time.Time
	filled          bool // since it was resized
	probing         bool
}

func (w *window) limit() int {
	if w.probing {
		return min(probeWindow, w.size)
	}
	return w.size
}

func (w *window) confirm(trip time.Duration, began, now time.Time) {
	if began.Sub(w.resized) < settling {
		return
	}
	if w.base == 0 || trip < w.base || w.probing {
		w.base = trip
	}
	allowed := w.base + max(queueTarget, w.base/2)
	change := 1.0
	if w.filled && !w.probing {
		change = min(max(float64(allowed)/float64(trip), 0.7), 2)
	} else if 4*w.used < w.size && !w.probing {
		change = unusedDecay
	}
	w.size = min(max(int(float64(w.size)*change), leastWindow), w.most)
	// A window that stays full hides the base, which may have risen or fallen.
	doubtful := trip > allowed && w.size <= leastWindow || w.base > queueTarget
	if w.probing = w.filled && doubtful && now.Sub(w.probed) > probeInterval; w.probing {
		w.probed = now
	}
	w.resized, w.filled = now, false
}

// Pressure is what a node hears of the cluster beyond its receipts.
type Pressure struct {
	model.Following
	Disk      model.DiskShare
	Retention time.Duration
	Nodes     int  // that read hosts
	Paced     bool // batches wait for polls of the directory that are far apart
	Unstarted bool // the feed has no event yet, so no crowd is on its way back
}

const (
	// PressureInterval is how often a queue is to be told the pressure.
	PressureInterval = 100 * time.Millisecond
	// delayTarget is for the typical live consumer.
	delayTarget = 90 * time.Millisecond
	// Paced polls let events out in bursts, and consumers only need to have read each before the next.
	burstTarget = 700 * time.Millisecond
	// The budget grows by these shares in each step: carefully while it is near a rate that has lately been too much.
	quickGain, carefulGain = 0.1, 0.03
	cutMemory              = 3 * time.Second
	// These are bytes a second, summed over all consumers. The budget rests at the
	// first while it is not used, and consumers cannot cut it below the second.
	restingFanOut, leastFanOut = 2e9, 5e8
	// One host of weight 1 gets no more of it than this. The budget follows the typical consumer, so a flood that had all of it would bury the rest.
	hostFanOut = 7.5e8
	// The bounds of that floor, for one node. A lone slow consumer does not stretch a drain over days.
	lowestFloor, highestFloor = 1e6, 1e7
	// The stores' free room lasts so long at the budget's rate, so a drain settles at the rate at which room is freed.
	roomHorizon = 30 * time.Second
	// After a restart a crowd of consumers may be on its way back, so the first backlog waits so long at the lowest floor.
	crowdsReturn = 1500 * time.Millisecond
	// budgetBurst is how long an unused budget adds up.
	budgetBurst = 100 * time.Millisecond
)

// budget is the bytes a second that hosts may send beyond their own pace.
type budget struct {
	rate  float64
	bound model.Throttle // what set the rate
	left  float64
	at    time.Time

	// Bytes since the last step and a second lately: out of the budget, and at hosts' own pace.
	spent, used, passed, own float64
	usual                    float64       // both together, over a few seconds
	delay, peak              time.Duration // lately
	began, heard, cut        time.Time
}

func (b *budget) refill(now time.Time) {
	b.left, b.at = min(b.left+b.rate*now.Sub(b.at).Seconds(), b.rate*budgetBurst.Seconds()), now
}

func (b *budget) count(bytes int, extra bool) {
	if extra {
		b.spent += float64(bytes)
	} else {
		b.passed += float64(bytes)
	}
}

// collect pays off as much of a debt as it can, and reports whether any budget is left.
func (b *budget) collect(owed *float64) bool {
	paid := min(*owed, max(b.left, 0))
	*owed, b.left = *owed-paid, b.left-paid
	return b.left > 0
}

func (b *budget) step(p Pressure, now time.Time) {
	elapsed := max(now.Sub(b.heard), PressureInterval).Seconds()
	b.used, b.own = b.used+(b.spent/elapsed-b.used)/3, b.own+(b.passed/elapsed-b.own)/3
	b.usual, b.delay = b.usual+(b.used+b.own-b.usual)/20, b.delay+(p.Delay-b.delay)/4
	if b.began.IsZero() && b.spent+b.passed > 0 {
		b.began = now
	}
	b.spent, b.passed, b.heard = 0, 0, now
	// A change takes half a second to show, so the delay's trend is followed that far.
	expected, target := p.Delay+(p.Delay-b.delay)*2, delayTarget
	if b.peak = max(p.Delay, b.peak*49/50); p.Paced {
		expected, target = b.peak, burstTarget
	}

	nodes, consumers := float64(max(p.Nodes, 1)), float64(max(p.Consumers, 1))
	gain := quickGain
	if now.Sub(b.cut) < cutMemory && b.rate+b.own > 0.8*b.usual {
		gain = carefulGain
	}
	resting, floor := restingFanOut/consumers/nodes, min(max(leastFanOut/consumers/nodes, lowestFloor), highestFloor)
	// Consumers feel the whole flow, so a change is a share of that.
	switch slack := 1 - float64(expected)/float64(target); {
	case p.Unstarted:
		b.rate, b.began = resting, now.Add(-crowdsReturn)
	case now.Sub(cmp.Or(b.began, now)) < crowdsReturn:
		b.rate, floor = lowestFloor, lowestFloor
	case slack < 0 && b.used > floor/2: // or the delay is not of the budget's making
		b.rate, b.cut = (min(b.rate, 1.25*b.used)+b.own)*max(1+quickGain*slack, 0.7)-b.own, now
	default:
		b.rate = min(b.rate+(b.rate+b.own)*gain*min(max(slack, 0), 1.5), max(3*b.used, resting, 0.98*b.rate))
	}
	b.rate, b.bound = max(b.rate, floor), model.ThrottleConsumers
	if room := float64(p.Disk.Free) / roomHorizon.Seconds() / nodes; room > 0 && room < b.rate {
		b.rate, b.bound = room, model.ThrottleRoom
	}
}
