package flow

import (
	"cmp"
	"math"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/window"
)

// Pressure is what a node hears of the cluster beyond its receipts. Its Senders are the nodes that read hosts.
type Pressure struct {
	window.Report
	Disk         model.DiskShare
	DomainLimits map[string]int64
	Retention    time.Duration
	Unstarted    bool // the feed has no event yet, so no crowd is on its way back
}

const (
	// PressureInterval is how often a queue is to be told the pressure.
	PressureInterval = window.Interval
	// The stores' free room lasts so long under bulk, so a drain settles at the rate at which room is freed.
	roomHorizon = 30 * time.Second
	// roomBurst is how long unused room adds up.
	roomBurst = 100 * time.Millisecond
)

// room is the bytes a second at which this node would use up its part of the stores' free room in roomHorizon.
func (p *Pressure) room() float64 {
	return cmp.Or(float64(p.Disk.Free)/roomHorizon.Seconds()/float64(max(p.Senders, 1)), math.Inf(1))
}

// domainLimit is the highest charge that its domain leaves a host.
func (p *Pressure) domainLimit(l *Lane) int64 {
	if limit, near := p.DomainLimits[l.domain]; near {
		return limit
	}
	return math.MaxInt64
}

func (p *Pressure) lifetimes() model.Lifetimes {
	return model.Lifetimes{Kept: p.Retention, Recent: p.Disk.Recent}
}

// bucket is a token bucket, kept as the moment when it is full again.
type bucket time.Duration

// has reports whether less than a burst is used up.
func (b bucket) has(burst, clock time.Duration) bool { return time.Duration(b)-clock < burst }

func (b *bucket) take(bytes int, rate float64, clock time.Duration) {
	*b = bucket(max(time.Duration(*b), clock) + time.Duration(float64(bytes)/rate*float64(time.Second)))
}
