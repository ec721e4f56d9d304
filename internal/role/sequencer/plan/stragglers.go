package plan

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// A slip of stopping on any edge ends every drain, and a typical delay under promptDelay ends none.
	stopping, promptDelay = 700 * time.Millisecond, 200 * time.Millisecond
	// stragglerWait is far longer than a queue of a drain's making lasts once that has stopped.
	stragglerWait = 10 * time.Second
)

// Stragglers finds the edges where consumers stay late although every backlog waits for them alone.
// The zero value is ready. It is not safe for concurrent use.
type Stragglers struct {
	at     time.Time
	waited map[model.NodeID]awaited
}

// awaited is how long backlogs have waited for an edge's slowest consumers, and for its typical one.
type awaited struct{ slowest, typical time.Duration }

// PassOver takes the newest vitals, and returns them without those consumers' slips. Each counts again once it is short.
func (s *Stragglers) PassOver(view *model.View, vitals func(model.NodeID) control.Vitals, now time.Time) func(model.NodeID) control.Vitals {
	most := NearAudience(view, func(id model.NodeID) control.Vitals {
		edge := vitals(id)
		edge.Slip = 0
		return edge
	})
	wait := func(soFar, delay time.Duration) time.Duration {
		if delay < stopping {
			return 0
		} else if most.Delay < promptDelay {
			return soFar + min(now.Sub(s.at), time.Second)
		}
		return soFar
	}
	waited, heeded := map[model.NodeID]awaited{}, map[model.NodeID]control.Vitals{}
	for _, n := range view.Nodes {
		edge := vitals(n.ID)
		w := awaited{wait(s.waited[n.ID].slowest, edge.Slip), wait(s.waited[n.ID].typical, edge.Delay)}
		if w.typical > stragglerWait {
			edge.Slip = 0
		} else if w.slowest > stragglerWait {
			edge.Slip = edge.Delay
		}
		waited[n.ID], heeded[n.ID] = w, edge
	}
	s.at, s.waited = now, waited
	return func(id model.NodeID) control.Vitals { return heeded[id] }
}
