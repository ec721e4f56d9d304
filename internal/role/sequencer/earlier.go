package sequencer

import (
	"context"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
)

const (
	cachedChunks = 48 // of about 600 KB
	chunkTimeout = 10 * time.Second
)

// chunkReader reads the order records that a leader before Version3 moved to the stores.
func chunkReader(term *leading.Term) func(context.Context, model.Location) ([]model.OrderRecord, error) {
	reader := extent.NewReader(term.Net, term.Control)
	chunks, _ := lru.New[model.Location, []model.OrderRecord](cachedChunks) // fails only for a size below 1
	return func(ctx context.Context, at model.Location) ([]model.OrderRecord, error) {
		records, ok := chunks.Get(at)
		if ok {
			return records, nil
		}
		ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
		defer cancel()
		payloads, err := reader.Read(ctx, term.State.StoresOf(at.Extent), []model.Location{at}, rpc.Live)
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
