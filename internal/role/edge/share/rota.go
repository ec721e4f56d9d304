package share

import (
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/system/backoff"
)

var absences = backoff.Doubling{First: 200 * time.Millisecond, Most: 10 * time.Second}

// rota says whose turn it is to make a block. The zero value is ready.
//
// For each block all edges put those of their zone in the same order, and ask the first that has not failed them lately.
// None passes over itself, so no two ask each other. And an edge's absence moves only its own turns.
type rota struct{ absent map[turn]absence }

// turn has the source's form, since an edge that takes no proofs can still make records.
type turn struct {
	maker model.NodeID
	form  render.Form
}

type absence struct {
	until  time.Time
	length time.Duration
}

func (r *rota) maker(view *model.View, self, leader model.NodeID, form render.Form, last model.Seq, now time.Time) model.Node {
	best, _ := view.Node(self)
	best.ID = self
	zone := best.Zone
	rank := func(edge model.NodeID) uint64 {
		if edge == leader { // every event waits for its cores
			return 0
		}
		return draw(edge, form, last)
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

// failed counts the calls that fail together as one.
func (r *rota) failed(t turn, now time.Time) {
	if r.absent == nil {
		r.absent = map[turn]absence{}
	}
	if was := r.absent[t]; !now.Before(was.until) {
		length := absences.Next(was.length)
		r.absent[t] = absence{now.Add(length), length}
	}
}

// worked forgives by degrees, or a maker that is mostly late would be asked again at once.
func (r *rota) worked(t turn) {
	if was, known := r.absent[t]; known {
		r.absent[t] = absence{was.until, was.length / 2}
	}
}
