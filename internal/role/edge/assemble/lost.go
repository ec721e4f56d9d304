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
	// absenceMemory is how long a look counts as the first.
	absenceMemory = 10 * time.Second
)

// absence is the time for which a file has been found to lack events.
type absence struct{ first, last time.Time }

// Probe follows a read that gave extent.ErrGone, and looks again, a payload or a block at a time. It returns the first of
// those that follows after, or else a model.LostError for those that are gone, and whose files lacked events a while ago too.
func (a *Assembler) Probe(ctx context.Context, after model.Seq) (Plan, error) {
	plan, sureAt, err := a.look(ctx, after, control.NoEnd)
	lost, isLost := errors.AsType[model.LostError](err)
	if !isLost || sureAt.IsZero() {
		return plan, err
	}
	if !wait.Sleep(ctx, time.Until(sureAt)) {
		return Plan{}, ctx.Err()
	}
	plan, _, err = a.look(ctx, after, lost.Last)
	return plan, err
}

// look also returns when a second one is due, or zero if this was the second for every file.
func (a *Assembler) look(ctx context.Context, after, through model.Seq) (_ Plan, sureAt time.Time, _ error) {
	beatReply, _ := a.Control.LastReply()
	if err := beatReply.Archive.Judge(a.archive.Access()); err != nil {
		return Plan{}, sureAt, err
	}
	// Only the leader in office answers this, so the plans that follow are not a deposed one's.
	if _, err := control.Call(ctx, a.Control, control.FilesKnown, &control.None{}); err != nil {
		return Plan{}, sureAt, err
	}
	lost := model.LostError{SeqRange: model.SeqRange{After: after, Last: after}, GivenUp: true, Damaged: true}
	for began := time.Now(); lost.Last < through && time.Since(began) < probeTime; {
		plan, err := a.try(ctx, lost.Last)
		switch givenUp, listed := errors.AsType[model.LostError](err); {
		case listed:
			lost.Last = givenUp.Last
		case errors.Is(err, extent.ErrGone):
			lost.Awaited = lost.Awaited || lost.Last < beatReply.Bounds.Restored && (plan.Segment == nil || !plan.Segment.Archived)
			lost.Listed = lost.Listed || errors.Is(err, extent.ErrDamaged) || errors.Is(err, extent.ErrUnreadable) || errors.Is(err, segment.ErrCorrupt)
			// A damaged orphan says nothing of the extents that it is read in place of.
			lost.Last, lost.GivenUp, lost.Damaged = plan.Last, false, lost.Damaged && plan.Segment == nil && errors.Is(err, extent.ErrRotten)
			if due := a.noteAbsence(plan).Add(secondLook); due.After(began) && due.After(sureAt) {
				sureAt = due
			}
		case lost.Last > after:
			return Plan{}, sureAt, lost
		default:
			return plan, sureAt, err
		}
	}
	return Plan{}, sureAt, lost
}

// noteAbsence returns since when a plan's file has lacked events. One lost extent can be thousands of runs among other writers' events.
func (a *Assembler) noteAbsence(plan Plan) time.Time {
	var file model.ExtentID
	if plan.Segment != nil {
		file = plan.Segment.ID
	} else {
		file = plan.Records[0].Location.Extent
	}
	known, _ := a.absences.Get(file)
	if time.Since(known.last) > absenceMemory {
		known.first = time.Now()
	}
	a.absences.Add(file, absence{known.first, time.Now()})
	return known.first
}

// try reads and decodes the payload or the block that follows after. With extent.ErrGone, the plan says where that ends.
func (a *Assembler) try(ctx context.Context, after model.Seq) (plan Plan, err error) {
	plans, _, err := a.Plans(ctx, control.OrderRequest{After: after, Limit: 1}, 1)
	if unread, ok := errors.AsType[indexError](err); ok {
		plan = Plan{Segment: unread.segment, Last: unread.segment.Last}
	} else if len(plans) == 0 {
		return plan, cmp.Or(err, errors.New("the leader that answered has been replaced"))
	} else {
		plan = plans[0]
		var each events
		if each, err = a.fetch(ctx, plan, model.Selection{}, rpc.Bulk); err == nil {
			work.Do(work.Upkeep, func() { err = each(func(segment.Event) error { return nil }) })
		}
	}
	if errors.Is(err, segment.ErrCorrupt) && a.archive != nil { // the bytes may be a gateway's, and not the object's
		if outage := a.archive.Answers(ctx); outage != nil {
			return plan, outage
		}
	}
	return plan, err
}

// Widen extends a loss over any that follow it, so that a reader who goes on from its end meets no other.
func (a *Assembler) Widen(ctx context.Context, lost model.LostError) error {
	_, err := a.Probe(ctx, lost.Last)
	if more, ok := errors.AsType[model.LostError](err); ok && !more.Awaited {
		lost.Last = more.Last
	}
	return lost
}

// indexError is a failure to read the index of a segment.
type indexError struct {
	error
	segment *model.Segment
}

func (e indexError) Unwrap() error { return e.error }
