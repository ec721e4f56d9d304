package flow

import (
	"cmp"
	"math"
	"time"

	"driftwood.example/driftwood/internal/cluster/governor"
	"driftwood.example/driftwood/internal/cluster/model"
)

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
	PressureInterval = 50 * time.Millisecond
	// Consumers cannot cut the budget below crowdFloor, nor a lone one below loneFloor, or they could stretch a drain over days.
	crowdFloor, loneFloor = 1e6, 1e7
	// The stores' free room lasts so long at the budget's rate, so a drain settles at the rate at which room is freed.
	roomHorizon = 30 * time.Second
	// After a restart a crowd of consumers may be on its way back, so the first backlog waits so long at the floor.
	crowdsReturn = 1500 * time.Millisecond
	// surgeMemory is how long a surge may take to leave the edges' queues.
	surgeMemory = 1500 * time.Millisecond
	// budgetBurst is how long an unused budget adds up.
	budgetBurst = 100 * time.Millisecond
)

func (p *Pressure) floor() float64 { return max(crowdFloor, loneFloor/float64(max(p.Consumers, 1))) }

// room is the bytes a second at which this node would use up its part of the stores' free room in roomHorizon.
func (p *Pressure) room() float64 {
	return cmp.Or(float64(p.Disk.Free)/roomHorizon.Seconds()/float64(max(p.Nodes, 1)), math.Inf(1))
}

// bucket is bytes that come at a rate.
type bucket struct {
	rate, left float64
	at         time.Time
}

func (b *bucket) refill(now time.Time) {
	b.left, b.at = min(b.left+b.rate*now.Sub(b.at).Seconds(), b.rate*budgetBurst.Seconds()), now
}

// meter is the bytes since the last step, and a second lately.
type meter struct{ bytes, rate float64 }

func (m *meter) step(elapsed time.Duration) {
	m.bytes, m.rate = 0, m.rate+(m.bytes/max(elapsed, PressureInterval).Seconds()-m.rate)/4
}

// budget is the bytes a second that hosts may send beyond their own pace: what is left of the governor's rate.
type budget struct {
	governor governor.Governor
	bucket
	bound model.Throttle // what set the rate

	spent, own   meter // out of the budget, and at hosts' own pace
	began, heard time.Time
	drained      time.Time // when a host that returned with a backlog last drew on it
	surged       time.Time // when it last carried a fifth of the traffic
}

// charge takes bytes that are on their way to the consumers, or gives them back.
// They are the lane's debt, since the others must not wait while a large frame is paid for.
func (b *budget) charge(l *Lane, bytes int, extra bool) {
	if !extra {
		b.own.bytes += float64(bytes)
		return
	}
	if l.returned {
		b.drained = b.at
	}
	b.spent.bytes, l.owed = b.spent.bytes+float64(bytes), l.owed+float64(bytes)
	if l.owed < 0 {
		b.left, l.owed = b.left-l.owed, 0
	}
}

// collect pays off as much of a debt as it can, and reports whether any budget is left.
func (b *budget) collect(owed *float64) bool {
	paid := min(*owed, max(b.left, 0))
	*owed, b.left = *owed-paid, b.left-paid
	return b.left > 0
}

func (b *budget) step(p Pressure, now time.Time) {
	spent, sent := b.spent.bytes, b.spent.bytes+b.own.bytes
	b.spent.step(now.Sub(b.heard))
	b.own.step(now.Sub(b.heard))
	if b.heard = now; spent > 0 && 4*b.spent.rate > b.own.rate {
		b.surged = now
	}
	if b.began.IsZero() && sent > 0 {
		b.began = now
	}
	floor := p.floor()
	if b.governor.Sent(sent); b.spent.rate > 1.5*floor {
		b.governor.Pushed(now)
	}
	tuning := governor.For(p.Paced).Among(p.Nodes)
	if now.Sub(b.drained) < time.Second {
		tuning = tuning.Pressing()
	}
	b.rate, b.bound = max(b.governor.Rate(p.Following, tuning, now)-b.own.rate, floor), model.ThrottleConsumers
	if p.Unstarted {
		b.began = now.Add(-crowdsReturn)
	} else if now.Sub(cmp.Or(b.began, now)) < crowdsReturn {
		b.rate = crowdFloor
	}
	if room := p.room(); room < b.rate {
		b.rate, b.bound = room, model.ThrottleRoom
	}
}
