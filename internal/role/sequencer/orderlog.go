package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

const (
	maxOrderPage = 4096
	cachedChunks = 48 // of about 600 KB
	chunkTimeout = 10 * time.Second
)

// readOrder keeps a hole in the order from passing for a jump.
func (o *leadership) readOrder(ctx context.Context, r *control.OrderRequest) (*control.OrderReply, error) {
	if r.Wait > 0 && o.state.Summary().Bounds.Head <= r.After {
		waiting, cancel := context.WithTimeout(ctx, r.Wait)
		_ = o.await(waiting, func(s *state.Summary) bool { return s.Bounds.Head > r.After }) // an empty reply says that it timed out
		cancel()
	}
	reply, err := o.upkeep.ReadOrder(ctx, r)
	if err != nil {
		return nil, err
	}
	return reply, reply.Check(r.After)
}

// ReadOrder answers control.ReadOrder, without waiting for new events.
func (u *Upkeep) ReadOrder(ctx context.Context, r *control.OrderRequest) (*control.OrderReply, error) {
	bounds, records, err := u.order(ctx, r.After, min(cmp.Or(max(r.Limit, 0), maxOrderPage), maxOrderPage))
	before := r.After // only a record shows a jump of Version1
	if len(records) > 0 {
		before = max(before, records[0].First-1)
	}
	if reply := u.readOrphan(before); reply != nil {
		return reply, nil
	}
	reply := &control.OrderReply{Bounds: bounds, Records: records, Stores: map[model.ExtentID][]model.NodeID{}}
	if err == nil && r.After >= bounds.Trimmed && r.After < bounds.Rewritten {
		var segments []model.Segment
		reply.Bounds, segments = u.State.Segments(r.After, 1)
		if r.After >= reply.Bounds.Trimmed {
			reply.Segment, reply.Stores = &segments[0], u.storesOf(segments...)
		}
	}
	for i := range records {
		if id := records[i].Location.Extent; id != 0 && reply.Stores[id] == nil {
			reply.Stores[id] = u.State.StoresOf(id)
		}
	}
	return reply, err
}

func (u *Upkeep) order(ctx context.Context, after model.Seq, limit int) (control.Bounds, []model.OrderRecord, error) {
	bounds, records, chunk, err := u.State.Order(after, limit)
	if chunk != nil {
		records, err = u.ReadChunk(ctx, chunk.Location)
		records = storage.RecordsAfter(records, after, limit)
	}
	if now := u.State.Summary().Bounds; err != nil && after < now.Rewritten { // the chunk has just been released
		return now, nil, nil
	}
	return bounds, records, err
}

func (o *leadership) chunkReader() func(context.Context, model.Location) ([]model.OrderRecord, error) {
	reader := extent.NewReader(o.Net, o.Control)
	chunks, _ := lru.New[model.Location, []model.OrderRecord](cachedChunks) // fails only for a size below 1
	return func(ctx context.Context, at model.Location) ([]model.OrderRecord, error) {
		records, ok := chunks.Get(at)
		if ok {
			return records, nil
		}
		ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
		defer cancel()
		payloads, err := reader.Read(ctx, o.state.StoresOf(at.Extent), []model.Location{at}, rpc.Live)
		if err == nil {
			err = codec.Unmarshal(payloads[0], &records)
		}
		if err != nil {
			return nil, fmt.Errorf("read sealed order records from extent %d: %w", at.Extent, err)
		}
		chunks.Add(at, records)
		return records, nil
	}
}
