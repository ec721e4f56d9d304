package assemble

import (
	"cmp"
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	// probeTime bounds the search for the end of a loss. What is left of it is found by the next.
	probeTime = 5 * time.Second
	// secondLook is longer than a store takes to notice a file, and a node to hear of a change of members.
	secondLook = 1500 * time.Millisecond
)

// Probe follows a read that gave extent.ErrGone, and looks again, a payload or a block at a time. It returns the first
// of those that follows after, or else a model.LostError for those that were gone in two looks, some time apart.
func (a *Assembler) Probe(ctx context.Context, after model.Seq) (Plan, error) {
	plan, err := a.look(ctx, after, control.NoEnd)
	lost, isLost := errors.AsType[model.LostError](err)
	if !isLost || lost.GivenUp {
		return plan, err
	}
	if !wait.Sleep(ctx, secondLook) {
		return Plan{}, ctx.Err()
	}
	return a.look(ctx, after, lost.Last)
}

func (a *Assembler) look(ctx context.Context, after, through model.Seq) (Plan, error) {
	beatReply, _ := a.Control.LastReply()
	if err := beatReply.Archive.Judge(a.archive.Access()); err != nil {
		return Plan{}, err
	}
	// Only the leader in office answers this, so the plans that follow are not a deposed one's.
	if _, err := control.Call(ctx, a.Control, control.FilesKnown, &control.None{}); err != nil {
		return Plan{}, err
	}
	lost := model.LostError{SeqRange: model.SeqRange{After: after, Last: after}, GivenUp: true, Damaged: true}
	for until := time.Now().Add(probeTime); lost.Last < through && time.Now().Before(until); {
		plan, err := a.try(ctx, lost.Last)
		switch givenUp, listed := errors.AsType[model.LostError](err); {
		case listed:
			lost.Last = givenUp.Last
		case errors.Is(err, extent.ErrGone):
			lost.Last, lost.GivenUp, lost.Damaged = plan.Last, false, lost.Damaged && errors.Is(err, extent.ErrDamaged)
		case lost.Last > after:
			return Plan{}, lost
		default:
			return plan, err
		}
	}
	return Plan{}, lost
}

// try reads and decodes the payload or the block that follows after. With extent.ErrGone, the plan says where that ends.
func (a *Assembler) try(ctx context.Context, after model.Seq) (Plan, error) {
	plans, _, err := a.Plans(ctx, control.OrderRequest{After: after, Limit: 1}, 1)
	if len(plans) == 0 {
		unread, _ := errors.AsType[indexError](err)
		return Plan{Last: unread.last}, cmp.Or(err, errors.New("the leader that answered has been replaced"))
	}
	each, err := a.fetch(ctx, plans[0], model.Selection{}, rpc.Bulk)
	if err == nil {
		work.Do(work.Upkeep, func() { err = each(func(segment.Event) error { return nil }) })
	}
	return plans[0], err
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
