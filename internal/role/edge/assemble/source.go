package assemble

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/system/work"
)

// Source is where an edge gets the log: an Assembler or, on a follower, the origin.
type Source interface {
	Follow(ctx context.Context, after model.Seq, selection model.Selection, lane rpc.Lane, deliver func(*Update) error) error
	Plans(ctx context.Context, request control.OrderRequest, size int64) ([]Plan, control.Bounds, error)
	// Read may give a block that ends elsewhere than its plan.
	Read(ctx context.Context, plan Plan, selection model.Selection, lane rpc.Lane) (frame func(work.Class) (*block.Block, error), err error)
	Seek(ctx context.Context, bounds control.Bounds, micros int64) (after model.Seq, expired bool, err error)
	Widen(ctx context.Context, lost model.LostError) error
}
