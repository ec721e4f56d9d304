package flow

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/governor"
)

const (
	// A host's leeway is accountRate for each account, which is more than the reference PDS lets one write. So a host
	// with few accounts has next to none. It is at most leastCeiling, or what would be a flood if that is more.
	accountRate, leastCeiling = 8 << 10, 16 << 20
	// A late host regains mostRegain seconds in each second while most consumers are prompt, and none from busyDelay on.
	mostRegain, busyDelay = 0.25, 200 * time.Millisecond
)

// leeway lets hosts keep up with their own clocks beyond their assured pace, and regain ground, with no budget.
//
// The budget yields to any edge that is late for a moment, and among many some edge always is. That costs a backlog only
// time, but would make a healthy host late for every consumer. So leeway yields only to a long queue that most of them have.
type leeway struct {
	governor governor.Governor
	bucket
	regain float64
	taken  meter
}

// step comes before the budget's, whose bytes it counts too.
func (w *leeway) step(p Pressure, b *budget, now time.Time) {
	most := p.Common()
	w.governor.Sent(b.spent.bytes + b.own.bytes)
	if w.taken.step(now.Sub(b.heard)); w.taken.rate > p.floor() {
		w.governor.Pushed(now)
	}
	assured := b.own.rate - w.taken.rate
	w.rate = min(max(w.governor.Rate(most, governor.For(p.Paced).Among(p.Nodes).Keeping(), now)-assured, 0), p.room())
	if w.regain = 0; b.own.rate < p.room() {
		w.regain = mostRegain * max(1-float64(most.Delay)/float64(busyDelay), 0)
	}
}

func (w *leeway) take(bytes int) {
	w.left, w.taken.bytes = w.left-float64(bytes), w.taken.bytes+float64(bytes)
}

// leewayOf returns the most bytes a second of it that a host may have.
func leewayOf(l *Lane, weight float64) float64 {
	return min(accountRate*float64(l.accounts), max(leastCeiling, (floodFactor-1)*ownRate*weight))
}
