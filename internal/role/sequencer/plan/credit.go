package plan

import (
	"math"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// creditFloor still drains an hour's backlog at the target load in three hours. It sinks
	// towards crowdFloor as more of a crowd is late: those who fall far behind read the stores,
	// which cannot feed them all.
	creditFloor, crowdFloor = 2000, 250
	creditCeiling           = 1_000_000
	// A crowd of consumers would be seconds behind before its edges could say so.
	crowd = 32
)

// Credit is how many late events a second the whole cluster may read; 0 is no limit.
type Credit float64

// FirstCredit is a new leader's. If the feed has run before, it may have a crowd that is yet to come back.
func FirstCredit(head model.Seq) Credit {
	if head == 0 {
		return 0
	}
	return creditFloor
}

// Traffic is what the nodes have lately reported.
type Traffic struct {
	Rate     float64 // events sequenced a second
	Lagging  bool    // some edge is
	Draining bool    // some ingest node uses all its credit
	Edges    int     // that take consumers
	// These are sums over the edges.
	Consumers, Live, Late int
}

// Share is how many consumers each edge would have if all had as many.
func (t Traffic) Share() int { return int(math.Ceil(float64(t.Consumers) / float64(max(t.Edges, 1)))) }

func (t Traffic) floor() Credit {
	if t.Live < crowd {
		return creditFloor
	}
	return max(crowdFloor, creditFloor*(1-2*Credit(t.Late)/Credit(t.Live)))
}

// Next shrinks the credit quickly while consumers lag, and lets it grow back
// slowly. Before a crowd it grows only while it is used, so a drain starts gently.
func (c Credit) Next(t Traffic) Credit {
	switch {
	case t.Lagging && (c == 0 || t.Rate < float64(c)):
		return max(t.floor(), 0.7*Credit(t.Rate))
	case t.Lagging:
		return max(min(t.floor(), 1.05*c), 0.7*c)
	case t.Consumers >= crowd && (c == 0 || !t.Draining):
		return max(creditFloor, 0.9*c)
	case t.Consumers >= crowd:
		return min(1.05*c, creditCeiling)
	case c > creditCeiling:
		return 0
	}
	return 1.1 * c
}
