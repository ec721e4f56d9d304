package assemble

import (
	"context"
	"errors"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Seek returns a position from which a reader misses no op dated at or after micros. At most
// the first event that follows is older. Expired is set if micros is before the oldest
// event kept, and older ones have expired. The cluster must be upgraded.
func (a *Assembler) Seek(ctx context.Context, bounds control.Bounds, micros int64) (after model.Seq, expired bool, err error) {
	// Every event above high is later than micros. Found is the last that is known not to be.
	low, high, found := bounds.Trimmed, bounds.Head, model.Seq(0)
	for low < high {
		middle := low + (high-low)/2
		first, last, err := a.datedBy(ctx, middle, micros)
		switch {
		case errors.Is(err, ErrTrimmed):
			low, found = middle+1, 0
		case err != nil:
			return 0, false, err
		case last < first:
			high = middle
		default:
			low, found = last, last
		}
	}
	if found == 0 {
		return low, low > 0, nil
	}
	return found - 1, false, nil
}

// datedBy returns a run of events that are no later than micros, from the first above after. It may be empty.
func (a *Assembler) datedBy(ctx context.Context, after model.Seq, micros int64) (first, last model.Seq, err error) {
	reply, err := a.Order(ctx, control.OrderRequest{After: after, Limit: 1})
	if err != nil || len(reply.Records) == 0 {
		return after + 1, after, err
	}
	record := &reply.Records[0]
	for seq, at := range record.Times(reply.Bounds.Untimed) {
		if at > micros {
			break
		}
		last = seq
	}
	return max(after+1, record.First), last, nil
}
