package extent

import (
	"context"
	"fmt"
	"math"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// NoOffset is behind every record.
const NoOffset = math.MaxUint32

// inspectTimeout lets a busy disk read a whole copy.
const inspectTimeout = 2 * time.Minute

// Calls with which a store looks through its copy, and sends none of it.
var (
	// CheckCall fails unless the disk itself gives sound records up to Limit.
	CheckCall = rpc.Method[ReadRequest, struct{}]{Name: "store.Check", Lane: rpc.Bulk}
	// NextSoundCall gives the offset of the first sound record at or after Offset, or NoOffset.
	NextSoundCall = rpc.Method[ReadRequest, uint32]{Name: "store.NextSound", Lane: rpc.Bulk}
)

// Check has a store read its copy of a sealed extent against the checksums.
func (r *Reader) Check(ctx context.Context, store model.NodeID, e model.Extent) error {
	_, err := inspect(ctx, r, CheckCall, ReadRequest{Store: store, Extent: e.ID, Limit: e.Length})
	return err
}

// NextSound asks a store for its first sound record at or after an offset.
func (r *Reader) NextSound(ctx context.Context, store model.NodeID, id model.ExtentID, offset uint32) (uint32, error) {
	next, err := inspect(ctx, r, NextSoundCall, ReadRequest{Store: store, Extent: id, Offset: offset})
	if err != nil {
		return 0, err
	}
	return *next, nil
}

func inspect[A any](ctx context.Context, r *Reader, call rpc.Method[ReadRequest, A], request ReadRequest) (*A, error) {
	store, member := r.cluster.View().Node(request.Store)
	if !member || store.Down {
		return nil, fmt.Errorf("store %s: %w", request.Store, rpc.ErrUnreachable)
	}
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	return call.Call(ctx, r.net, store.Addr, &request)
}
