package assemble

import (
	"context"
	"errors"
	"sort"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Seek returns a position from which a reader misses no op dated at or after micros. At most
// the first event that follows is older, and only if it may have such an op. Expired is set if such an op has expired.
func (a *Assembler) Seek(ctx context.Context, bounds control.Bounds, micros int64) (after model.Seq, expired bool, err error) {
	after, expired, err = a.seek(ctx, bounds, micros)
	if err != nil && ctx.Err() == nil { // the segment may have moved since the leader named it
		a.times.forget()
		after, expired, err = a.seek(ctx, bounds, micros)
	}
	if errors.Is(err, errUndated) { // the reader is told of the loss
		err = nil
	}
	return min(after, bounds.Head), expired, err // the log may have grown meanwhile
}

// errUndated comes with the start of a segment that is gone.
var errUndated = errors.New("the times of a segment's events are lost")

func (a *Assembler) seek(ctx context.Context, bounds control.Bounds, micros int64) (after model.Seq, expired bool, err error) {
	// Every event above high is later than micros, and found is the last that is known not to be.
	// The reader starts after spent, which is found or the seq before it.
	low, high, found, spent := bounds.Trimmed, bounds.Head, model.Seq(0), model.Seq(0)
	for low < high {
		middle := low + (high-low)/2
		reply, err := a.dating(ctx, middle)
		switch {
		case errors.Is(err, ErrTrimmed):
			bounds, low, found = reply.Bounds, reply.Bounds.Trimmed, 0
		case err != nil:
			return 0, false, err
		case reply.Segment == nil:
			if last, over := lastInRecords(&reply, micros); last > middle {
				low, found, spent = last, last, over
			} else {
				high = bounds.BeforeJumps(middle) // halving a jump would take dozens of calls
			}
		case micros < reply.Segment.FirstMicros:
			high = min(middle, reply.Segment.After)
		case micros >= reply.Segment.EndMicros:
			low, found, spent = reply.Segment.Last, reply.Segment.Last, reply.Segment.Last
		case micros >= reply.Segment.LastMicros && len(reply.Segment.Lost) == 0: // otherwise its last seq may be no event's
			low, found, spent = reply.Segment.Last, reply.Segment.Last, reply.Segment.Last-1
		default:
			found, err = a.lastInSegment(ctx, &reply, micros)
			if errors.Is(err, extent.ErrGone) {
				return max(reply.Segment.After, bounds.Trimmed), false, errUndated
			} else if err != nil {
				return 0, false, err
			}
			low = max(low, found)
			high, spent = low, found-1
		}
	}
	if found <= bounds.Trimmed {
		return low, micros < bounds.TrimmedMicros, nil
	}
	return spent, false, nil
}

// lastInRecords returns the last event of a reply that is no later than micros, or 0, and a seq up to which every op is older.
func lastInRecords(reply *control.OrderReply, micros int64) (last, spent model.Seq) {
	for _, record := range reply.Records {
		for seq, at := range record.Times(reply.Bounds.Dating) {
			if at <= micros {
				last, spent = seq, seq-1
			}
		}
		if end := record.EndMicros(reply.Bounds.Dating); end > 0 && end <= micros {
			spent = last
		}
	}
	return last, spent
}

// lastInSegment is lastInRecords for a segment that also has later events.
func (a *Assembler) lastInSegment(ctx context.Context, reply *control.OrderReply, micros int64) (last model.Seq, err error) {
	index, err := a.Index(ctx, reply.Segment, reply.Stores[reply.Segment.ID])
	if err != nil {
		return 0, err
	}
	plans := splitSegment(0, reply, index)
	if len(plans) == 0 {
		return 0, extent.ErrGone
	}
	plan := plans[min(index.FindWall(micros+1), len(plans)-1)]
	last = plan.After
	events, err := a.timesIn(ctx, plan)
	if i := sort.Search(len(events), func(i int) bool { return events[i].wall > micros }); i > 0 {
		last = events[i-1].seq
	}
	return last, err
}
