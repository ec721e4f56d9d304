package sequencer

import (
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
)

const (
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
	if n := len(reply.Records); n > 0 {
		reply.Cuts = o.state.EntryEnds(r.After, reply.Records[n-1].Last())
	}
	return reply, reply.Check(r.After)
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
