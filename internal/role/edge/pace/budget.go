package pace

import (
	"math"
	"time"
)

const (
	// tolerance is how much later than usual live events may go out.
	tolerance = 4 * time.Millisecond
	// Laggards get catchUp times the live feed each, so that they gain on it, and always minRate between them.
	catchUp = 2
	minRate = 32 << 20
	// While live events are overloadDelay late, the edge cannot do both, and that floor gives way.
	overloadDelay       = 250 * time.Millisecond
	floorCut, floorStep = 0.85, 0.005
	// openingRate is what history may jump to before its effect has been seen.
	openingRate = 256 << 20
	growth, cut = 1.15, 0.7
	smoothing   = 0.1
	// strainPeriods outlast the relief that the edge gets by sparing itself.
	strainPeriods = 100
	// While laggards read, what is usual is learnt over minutes, lest it include them.
	quietLearning, busyLearning = 0.05, 0.001
)

// Load is what an edge saw in the last period, of about 100 ms.
type Load struct {
	Live, Laggards        int           // live includes child edges
	Delay                 time.Duration // with which live events went out; 0 if none did
	FeedRate, HistoryRate float64       // bytes a second
}

// Budget sets how fast history may flow: as fast as it can without delaying
// live consumers, and fast enough for laggards to catch up unless that overloads the edge.
type Budget struct {
	rate, feedRate float64
	// The mean of Load.Delay when history is not the cause, and its mean deviation.
	usual, jitter float64
	yielded       float64 // the part of the floor that is given up
	strained      int     // periods for which it still counts as that
}

// Strained reports that history has lately delayed live consumers even at its least rate.
func (b *Budget) Strained() bool { return b.strained > 0 }

// Observe returns the bytes a second that all laggards together may read.
func (b *Budget) Observe(load Load) float64 {
	b.feedRate += smoothing * (load.FeedRate - b.feedRate)
	b.strained = max(b.strained-1, 0)
	if load.Live == 0 {
		b.rate = openingRate
		return math.MaxFloat64
	}
	delay := float64(load.Delay)
	if delay > 0 {
		weight := busyLearning
		if load.Laggards == 0 {
			weight = quietLearning
		}
		b.jitter += weight * (math.Abs(delay-b.usual) - b.jitter)
		b.usual += weight * (delay - b.usual)
	}
	switch {
	case load.Laggards == 0:
		b.rate = openingRate
	case delay > b.usual+b.jitter+float64(tolerance):
		b.rate *= cut
	default:
		b.rate = min(b.rate*growth, max(2*load.HistoryRate, openingRate))
	}
	switch {
	case load.Laggards == 0:
		b.yielded = 0
	case load.Delay > overloadDelay:
		b.yielded = 1 - (1-b.yielded)*floorCut
	default:
		b.yielded = max(b.yielded-floorStep, 0)
	}
	if floor := max(minRate, (1-b.yielded)*catchUp*b.feedRate*float64(load.Laggards)); b.rate < floor {
		b.rate, b.strained = floor, strainPeriods
	}
	return b.rate
}
