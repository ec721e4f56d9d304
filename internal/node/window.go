package node

import (
	"context"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/store/rewrite"
	"driftwood.example/driftwood/internal/system/memory"
)

// openArchive sends no request, since a bucket that is down must not keep a node from starting.
func (n *Node) openArchive() error {
	if n.ArchiveURL == "" {
		return nil
	}
	b, err := bucket.Open(context.Background(), n.ArchiveURL)
	if err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	n.archive = &archive.Archive{Reads: n.bucketReads, Bucket: b, Cluster: n.cluster, State: archiveState{n}, Unreadable: n.reportUnreadable}
	if n.Roles.Has(model.Store) {
		n.archive.Lease = &archive.Lease{Own: n.ownLease, Contests: n.leaseContests, Expiry: n.expiry}
	}
	return nil
}

type archiveState struct{ *Node }

func (n archiveState) InUse() (id uint64, known bool) {
	reply, _ := n.control.LastReply()
	return reply.Archive.InUse, reply.Leading
}

func (n archiveState) Witnesses(ctx context.Context) ([]model.Segment, error) {
	witnesses, err := control.CallOrGiveUp(ctx, n.control, control.ArchiveWitnesses, &control.None{})
	if err != nil {
		return nil, err
	}
	return *witnesses, nil
}

func (n archiveState) Absent(ctx context.Context, s *model.Segment) error {
	_, err := control.CallOrGiveUp(ctx, n.control, control.AbsentFromArchive, s)
	return err
}

func (n *Node) reportUnreadable(ctx context.Context, s *model.Segment) {
	_, _ = control.CallOrGiveUp(ctx, n.control, control.UnreadableInArchive, new(s.Name())) // the next read that fails says it again
}

// newRewriter is for the store's share of rewriting. It reads the log as an edge does, so a segment holds what a replay gave.
func (n *Node) newRewriter() *rewrite.Rewriter {
	return &rewrite.Rewriter{
		Self: n.self.ID, Control: n.control, Net: n.net, Archive: n.archive, Log: n.Log,
		SamePlace:  n.samePlace,
		Source:     assemble.New(n.control, extent.NewUpkeepReader(n.net, n.control), n.archive),
		FrameBytes: min(memory.Shares().Store*3/4, 128*memory.MiB),
	}
}
