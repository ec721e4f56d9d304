package share

import (
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/system/backoff"
)

var absences = backoff.Doubling{First: 200 * time.Millisecond, Most: 10 * time.Second}

// The outcomes of a call.
const granted, late, declined = "lent", "late", "declined"

// lateTooOften is a run that jitter seldom gives.
const lateTooOften = 3

// rota says whose turn it is to make a block. The zero value is ready.
//
// For each block all edges put those of their zone in the same order, and ask the first that has not failed them lately.
// None passes over itself, so no two ask each other. And an edge's absence moves only its own turns.
type rota struct {
	absent map[turn]absence
	usual  time.Duration // a moving average of the calls to all makers
}

// turn has the source's form, since an edge that takes no proofs can still make records.
type turn struct {
	maker model.NodeID
	form  render.Form
}

type absence struct {
	until  time.Time
	length time.Duration
	late   int // calls in a row
}

func (r *rota) maker(view *model.View, self, leader model.NodeID, form render.Form, last model.Seq, now time.Time) model.Node {
	best, _ := view.Node(self)
	best.ID = self
	zone := best.Zone
	rank := func(edge model.NodeID) uint64 {
		switch {
		case edge == leader: // every event waits for its cores
			return 0
		case view.Shares.Of(edge) < 1:
			return 1 + draw(edge, form, last)>>32
		}
		return 1<<63 | draw(edge, form, last)
	}
	for _, n := range view.Nodes {
		if n.Takes(model.Edge) && n.Zone == zone && !now.Before(r.absent[turn{n.ID, form}].until) && rank(n.ID) > rank(best.ID) {
			best = n
		}
	}
	return best
}

func draw(edge model.NodeID, form render.Form, last model.Seq) uint64 {
	job := uint64(last) << 1
	if form.Records {
		job++
	}
	return rand.NewPCG(uint64(edge), job).Uint64()
}

// patience grows while all makers are slow. Links or full cores are then the cause, and each edge's making its own would add to the load.
func (r *rota) patience(least time.Duration) time.Duration {
	return min(max(least, 3*r.usual), 3*least)
}

func (r *rota) judge(t turn, outcome string, took time.Duration, now time.Time) {
	if r.absent == nil {
		r.absent = map[turn]absence{}
	}
	r.usual += (took - r.usual) / 16
	a := r.absent[t]
	a.late++
	if outcome == granted {
		a.late, a.length = 0, a.length/2 // by degrees, or a maker that is mostly late would be asked again at once
	} else if (outcome == declined || a.late >= lateTooOften) && !now.Before(a.until) { // calls that fail together count as one
		a.length = absences.Next(a.length)
		a.until = now.Add(a.length)
	}
	r.absent[t] = a
}
