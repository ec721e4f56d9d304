package assemble

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// parallelExtents bounds the reads of one plan that are under way at once.
const parallelExtents = 64

// readPayloads reads a plan's payloads, from all their extents at once.
func (a *Assembler) readPayloads(ctx context.Context, plan Plan, cover model.Cover, lane rpc.Lane) (map[model.Location]model.Payload, error) {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelExtents)
	var mu sync.Mutex
	payloads := make(map[model.Location]model.Payload, len(plan.Records))
	stored := locationsOf(plan)
	if lane == rpc.Live && len(cover) == 0 {
		maps.Copy(payloads, a.stores.ReadRecent(ctx, plan.Stores, stored))
	}
	missing := map[model.ExtentID][]model.Location{}
	for _, at := range stored {
		if payloads[at] == nil {
			missing[at.Extent] = append(missing[at.Extent], at)
		}
	}
	for extent, locations := range missing {
		reads.Go(func() error {
			read, err := a.stores.ReadShards(ctx, plan.Stores[extent], locations, cover, lane)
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
	return payloads, reads.Wait()
}

// locationsOf lists each location that a plan needs once, in rising order.
func locationsOf(plan Plan) (locations []model.Location) {
	for _, record := range plan.Records {
		if len(record.Inline) == 0 {
			locations = append(locations, record.Location)
		}
	}
	slices.SortFunc(locations, func(a, b model.Location) int {
		return cmp.Or(cmp.Compare(a.Extent, b.Extent), cmp.Compare(a.Offset, b.Offset))
	})
	return slices.Compact(locations)
}

var expanded = sync.Pool{New: func() any { return new([]byte) }}

// eachInRecords visits events whose frames are valid only during the visit.
func eachInRecords(plan Plan, payloads map[model.Location]model.Payload, cover model.Cover, visit func(segment.Event) error) error {
	buffer := expanded.Get().(*[]byte)
	defer expanded.Put(buffer)
	return eachStored(plan, payloads, cover, func(record *model.OrderRecord, seq model.Seq, micros int64, first model.Payload) error {
		stored, _, err := first.NextIn(buffer)
		if err != nil {
			return err
		}
		return visit(segment.Event{Seq: seq, Time: record.Time, Wall: micros, StoredEvent: stored.WithSince(record.Since)})
	})
}

// measure counts the events that eachInRecords would visit, and about their bytes. That tells of any fault.
func measure(plan Plan, payloads map[model.Location]model.Payload, cover model.Cover) (count, bytes int) {
	_ = eachStored(plan, payloads, cover, func(_ *model.OrderRecord, _ model.Seq, _ int64, first model.Payload) error {
		count, bytes = count+1, bytes+first.FirstBytes()
		return nil
	})
	return count, bytes
}

// eachStored visits the plan's events in the cover, each as the first of a payload.
func eachStored(plan Plan, payloads map[model.Location]model.Payload, cover model.Cover, visit func(*model.OrderRecord, model.Seq, int64, model.Payload) error) error {
	for r := range plan.Records {
		record := &plan.Records[r]
		rest := record.Inline
		if len(rest) == 0 {
			rest = payloads[record.Location]
		}
		var err error
		for i := uint32(0); i < record.Skip && err == nil; i++ {
			_, rest, err = rest.Skip()
		}
		for seq, micros := range record.Times(plan.Bounds.Dating) {
			if err != nil || seq > plan.Last {
				break
			}
			first := rest
			var key uint32
			key, rest, err = rest.Skip()
			if err != nil || seq <= plan.After || !cover.Has(key) {
				continue
			}
			err = visit(record, seq, micros, first)
		}
		if err != nil {
			return fmt.Errorf("the record at seq %d, in extent %d: %w", record.First, record.Location.Extent, err)
		}
	}
	return nil
}
