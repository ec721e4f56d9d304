package feed

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/tree"
)

// Relay carries the feed from a parent edge to a child, which sends one request.
var Relay = rpc.Stream[Request, assemble.Update]{Name: "edge.Relay", Lane: rpc.Live}

// Request asks for the events above After. A child whose readers all use shards
// asks for those alone.
type Request struct {
	After model.Seq
	Cover model.Cover
}

const (
	updateBytes = 512 << 10
	signOfLife  = tree.Silence / 4
)

// Serve sends the feed to a child until the stream fails or ctx ends.
func (f *Feed) Serve(ctx context.Context, child *rpc.Pipe[assemble.Update, Request]) error {
	request, err := child.Recv()
	if err != nil {
		return err
	}
	after := request.After
	reader := f.Join(after, request.Cover)
	defer reader.Close()
	ticker := time.NewTicker(signOfLife)
	defer ticker.Stop()
	for {
		update, size := &assemble.Update{}, 0
		reached := reader.run.reachedHead() // before the read, so that no block below it is still to come
		found, err := reader.Read(ctx, after, func(b *block.Block) bool {
			update.Blocks, after, size = append(update.Blocks, b), b.Last, size+len(b.Data)
			return size < updateBytes
		})
		if err != nil {
			return err
		}
		if found.Later != nil {
			select {
			case <-found.Later:
				continue
			case <-ticker.C:
				update.Reached = reached
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		for i, b := range update.Blocks {
			update.Blocks[i] = b.Narrow(request.Cover)
		}
		if err := child.Send(update); err != nil {
			return err
		}
	}
}

func followParent(ctx context.Context, net *rpc.Network, addr string, request Request, deliver func(*assemble.Update) error) error {
	parent, err := Relay.Open(ctx, net, addr)
	if err != nil {
		return err
	}
	_ = parent.Send(&request) // Recv tells why it failed
	for {
		update, err := parent.Recv()
		if err != nil {
			return err
		}
		for _, b := range update.Blocks {
			b.Seen = time.Now()
		}
		if err := deliver(update); err != nil {
			return err
		}
	}
}
