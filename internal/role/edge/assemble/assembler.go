package assemble

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/block"
)

const (
	// parallelExtents bounds the reads of one plan that are under way at once.
	parallelExtents = 64
	buildTimeout    = 10 * time.Second
)

// ErrTrimmed means that the next events have expired.
var ErrTrimmed = rpc.NewError("the events have expired")

// Payloads reads records of one extent, given in rising order. It may leave
// out the frames of events outside the cover.
type Payloads interface {
	ReadShards(ctx context.Context, stores []model.NodeID, locations []model.Location, cover model.Cover, lane rpc.Lane) ([][]byte, error)
}

// Assembler reads the order log and the stores. It is safe for concurrent use.
type Assembler struct {
	Control  *control.Client
	Payloads Payloads
}

// Order reads the order log. It returns ErrTrimmed rather than skip an event.
func (a *Assembler) Order(ctx context.Context, request control.OrderRequest) (*control.OrderReply, error) {
	reply, err := control.Call(ctx, a.Control, control.ReadOrder, &request)
	if err != nil {
		return nil, fmt.Errorf("reading the order log after seq %d: %w", request.After, err)
	}
	if request.After < reply.Bounds.Trimmed {
		return nil, ErrTrimmed
	}
	if len(reply.Records) == 0 && reply.Bounds.Head > request.After && request.Wait > 0 {
		// The seq has jumped, and the leader waits only for a reader at its head.
		_, err = control.Call(ctx, a.Control, control.ReadOrder, &control.OrderRequest{After: reply.Bounds.Head, Limit: 1, Wait: request.Wait})
	}
	return reply, err
}

// Build reads a plan's payloads, from all their extents at once, and frames the
// events in the cover.
func (a *Assembler) Build(ctx context.Context, plan Plan, cover model.Cover, lane rpc.Lane) (*block.Block, error) {
	ctx, cancel := context.WithTimeout(ctx, buildTimeout)
	defer cancel()
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelExtents)
	var mu sync.Mutex
	payloads := make(map[model.Location]model.Payload, len(plan.Records))
	for extent, locations := range byExtent(plan) {
		reads.Go(func() error {
			read, err := a.Payloads.ReadShards(ctx, plan.Stores[extent], locations, cover, lane)
			if err != nil {
				return fmt.Errorf("reading extent %d: %w", extent, err)
			}
			mu.Lock()
			defer mu.Unlock()
			for i, payload := range read {
				payloads[locations[i]] = payload
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return frame(plan, cover, payloads)
}

// byExtent lists each location that a plan needs once, in rising order.
func byExtent(plan Plan) map[model.ExtentID][]model.Location {
	extents := map[model.ExtentID][]model.Location{}
	for _, record := range plan.Records {
		if len(record.Inline) == 0 {
			extents[record.Location.Extent] = append(extents[record.Location.Extent], record.Location)
		}
	}
	for extent, locations := range extents {
		slices.SortFunc(locations, func(a, b model.Location) int { return cmp.Compare(a.Offset, b.Offset) })
		extents[extent] = slices.Compact(locations)
	}
	return extents
}
