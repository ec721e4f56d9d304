package extent

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// partsTogether are asked for in one read. The store may have to read each one's record first.
const partsTogether = 32

// ReadParts returns the events of parts of one extent's records, narrowed as by ReadShards. Only version 9 has parts.
func (r *Reader) ReadParts(ctx context.Context, stores []model.NodeID, parts []model.Part, selection model.Selection, lane rpc.Lane) ([][]byte, error) {
	payloads := make([][]byte, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	rest := payloads
	for some := range slices.Chunk(parts, partsTogether) {
		into := rest[:len(some)]
		rest = rest[len(some):]
		group.Go(func() error { return r.readParts(ctx, stores, some, into, selection, lane) })
	}
	return payloads, group.Wait()
}

func (r *Reader) readParts(ctx context.Context, stores []model.NodeID, parts []model.Part, into [][]byte, selection model.Selection, lane rpc.Lane) error {
	for len(parts) > 0 {
		first := parts[0].Location
		request := ReadRequest{Extent: first.Extent, Offset: first.Offset, Limit: first.Length, Selection: selection, Parts: parts}
		n := 0
		err := r.fetch(ctx, stores, request, lane, func(reply ReadReply) bool {
			for ; n < min(len(parts), len(reply.Payloads), len(reply.Wholes)) && reply.Wholes[n] == parts[n].Location; n++ {
				into[n] = reply.Payloads[n]
			}
			return n > 0
		})
		if err != nil {
			return err
		}
		parts, into = parts[n:], into[n:]
	}
	return nil
}
