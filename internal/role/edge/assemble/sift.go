package assemble

import (
	"context"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Blocks that are read one by one are not read ahead, so that pays only if at most one in so many is wanted.
const sparseOnStores, sparseInArchive = 4, 32

// Unwanted reads the shard keys of the segment that continues from after. It returns where that ends, or
// after if there is none, and the plans without a wanted event, if they are worth skipping.
func (a *Assembler) Unwanted(ctx context.Context, after model.Seq, wanted func(shardKey uint32) bool) (unwanted []Plan, last model.Seq, err error) {
	ctx, cancel := context.WithTimeout(ctx, buildTimeout)
	defer cancel()
	reply, err := a.order(ctx, control.OrderRequest{After: after, Limit: 1})
	if err != nil || reply.Segment == nil {
		return nil, after, err
	}
	s, sparse := reply.Segment, sparseOnStores
	if len(s.Lost) > 0 || s.FileLast != 0 { // the row does not describe every event
		return nil, s.Last, nil
	}
	if s.Archived {
		sparse = sparseInArchive
	}
	index, matching, err := a.matching(ctx, s, reply.Stores[s.ID], wanted)
	if err != nil || len(matching)*sparse > len(index.Blocks) {
		return nil, s.Last, err
	}
	return slices.DeleteFunc(splitSegment(after, reply, index), func(p Plan) bool {
		return slices.Contains(matching, index.FindSeq(p.Last))
	}), s.Last, nil
}
