package assemble

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// probeTime bounds the search for the end of a loss. What is left of it is found by the next.
const probeTime = 5 * time.Second

// Probe follows a read that gave extent.ErrGone, and looks again, a payload or a block at a time.
// It returns the first of those that follows after, or else a model.LostError up to the first that can be read.
func (a *Assembler) Probe(ctx context.Context, after model.Seq) (Plan, error) {
	beatReply, _ := a.Control.LastReply()
	if err := beatReply.Archive.Judge(a.archive.Access()); err != nil {
		return Plan{}, err
	}
	if _, err := control.Call(ctx, a.Control, control.FilesKnown, &control.None{}); err != nil {
		return Plan{}, err
	}
	lost := model.LostError{SeqRange: model.SeqRange{After: after, Last: after}}
	for until := time.Now().Add(probeTime); time.Now().Before(until); {
		plans, _, err := a.Plans(ctx, control.OrderRequest{After: lost.Last, Limit: 1}, 1)
		var plan Plan
		if len(plans) > 0 {
			plan = plans[0]
			_, err = a.fetch(ctx, plan, model.Selection{}, rpc.Bulk)
		} else if unread, ok := errors.AsType[indexError](err); ok {
			plan.Last = unread.last
		}
		switch givenUp, listed := errors.AsType[model.LostError](err); {
		case listed:
			lost.Last = givenUp.Last
		case errors.Is(err, extent.ErrGone):
			lost.Last = plan.Last
		case lost.Last > after:
			return Plan{}, lost
		case err == nil && len(plans) == 0:
			return Plan{}, errors.New("the leader that answered has been replaced")
		default:
			return plan, err
		}
	}
	return Plan{}, lost
}

// Widen extends a loss over any that follow it, so that a reader who goes on from its end meets no other.
func (a *Assembler) Widen(ctx context.Context, lost model.LostError) error {
	_, err := a.Probe(ctx, lost.Last)
	if more, ok := errors.AsType[model.LostError](err); ok {
		lost.Last = more.Last
	}
	return lost
}

// indexError is a failure to read the index of the segment that ends at last.
type indexError struct {
	error
	last model.Seq
}

func (e indexError) Unwrap() error { return e.error }
