package flow

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/governor"
)

const (
	// A host floods once it has sent floodFactor times its own pace for floodBurst, and until it has not for floodMemory.
	floodFactor             = 4
	floodBurst, floodMemory = 500 * time.Millisecond, 30 * time.Second
	// A flood rises as if it had at least so many consumers, since rendering it for just one can cost as much.
	leastCrowd = 10
	// A host's part of the budget is reckoned among at least so many accounts, since anyone has a large part of a few.
	leastNetwork = 10_000
)

// flood paces a host that sends far more than others of its size, by a governor of its own. What the consumers have
// carried of others' bytes says little of these. And a queue is worth having for a network's backlog, but hardly for one host.
type flood struct {
	governor    *governor.Governor // nil until it floods
	left        float64            // bytes
	at, flooded time.Time
	ordinary    float64 // what would be left without the governor
}

// partOf returns what a host gets of the budget by its accounts. So much is no flood, or a large host's backlog would start slowly.
func partOf(budget float64, l *Lane, p *Pressure) float64 {
	return budget * min(l.share(p), float64(l.accounts)/leastNetwork)
}

// allows is told whether the consumers have just proven quick. The room for paced polls then bounds each step.
func (f *flood) allows(weight, part float64, proven bool, p *Pressure, now time.Time) bool {
	least, elapsed := max(floodFactor*ownRate*weight, part, p.floor()), now.Sub(f.at).Seconds()
	burst := least * floodBurst.Seconds()
	if f.ordinary, f.at = min(max(f.ordinary, -burst)+least*elapsed, burst), now; f.ordinary <= 0 {
		if f.governor == nil {
			f.governor = new(governor.Governor)
		}
		f.flooded = now
	} else if now.Sub(f.flooded) > floodMemory {
		f.governor, f.left = nil, burst
		return true
	}
	crowd := p.Following
	if crowd.Delay = max(crowd.Delay, crowd.Slip); !proven {
		crowd.Consumers = max(crowd.Consumers, leastCrowd)
	}
	rate := max(f.governor.Rate(crowd, governor.For(p.Paced).Yielding(), now), least)
	if rate > least && f.ordinary <= 0 {
		f.governor.Pushed(now)
	}
	f.left = min(f.left+rate*elapsed, max(rate*budgetBurst.Seconds(), burst))
	return f.left > 0
}

func (f *flood) charge(bytes int) {
	if f.left, f.ordinary = f.left-float64(bytes), f.ordinary-float64(bytes); f.governor != nil {
		f.governor.Sent(float64(bytes))
	}
}
