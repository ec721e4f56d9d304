package node

import (
	"context"
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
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
	n.archive = &archive.Archive{Bucket: b, Cluster: n.cluster, State: archiveState{n}}
	if n.Roles.Has(model.Store) {
		n.archive.Lease = &archive.Lease{History: n.history, Met: n.noteJump, Away: n.isAway}
	}
	return nil
}

type archiveState struct{ *Node }

func (n archiveState) InUse() (id uint64, known bool) {
	reply, _ := n.control.LastReply()
	return reply.Archive.InUse, reply.Leading
}

func (n archiveState) Level() uint64 {
	reply, _ := n.control.LastReply()
	return reply.Archive.Level
}

func (n archiveState) Split() bool {
	reply, _ := n.control.LastReply()
	return reply.Archive.Split
}

func (n archiveState) Witnesses(ctx context.Context) ([]model.Segment, error) {
	witnesses, err := control.CallOrGiveUp(ctx, n.control, control.ArchiveWitnesses, &control.None{})
	if err != nil {
		return nil, err
	}
	return *witnesses, nil
}

// absentCall has a store look for a segment in its archive. It fails unless that is known not to be there.
var absentCall = rpc.Method[model.Segment, struct{}]{Name: "store.AbsentFromArchive", Lane: rpc.Bulk}

func (n archiveState) Absent(ctx context.Context, s *model.Segment) error {
	err := errors.New("no other store is up to look for it")
	for _, peer := range n.control.View().Nodes {
		if peer.Serves() && peer.ID != n.self.ID {
			if _, err = absentCall.Call(ctx, n.net, peer.Addr, s); err == nil {
				break
			}
		}
	}
	return err
}

func (n *Node) answerAbsent(ctx context.Context, s *model.Segment) (*struct{}, error) {
	reply, _ := n.control.LastReply()
	if access := n.archive.Access(); access.ID == 0 || reply.Archive.Judge(access) != nil {
		return nil, errors.New(access.Fault())
	}
	return &struct{}{}, n.archive.Absent(ctx, s)
}

// rewriteLog does the store's share of rewriting. It reads the log as an edge does, so a segment holds what a replay gave.
func (n *Node) rewriteLog(ctx context.Context) error {
	absentCall.Handle(n.net, n.answerAbsent)
	rewriter := rewrite.Rewriter{
		Self: n.self.ID, Control: n.control, Keep: n.store.Keep, Archive: n.archive, Log: n.Log,
		TraceFile:  n.dir.Path("uploading"),
		Source:     assemble.New(n.control, extent.NewUpkeepReader(n.net, n.control), n.archive),
		FrameBytes: min(memory.Shares().Store*3/4, 128*memory.MiB),
	}
	return rewriter.Run(ctx)
}
