package node

import (
	"context"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/node/datadir"
	"driftwood.example/driftwood/internal/node/founding"
)

// Twins are processes on copies of one data folder. They have one id, and so would cast one vote twice.

func twinError(addr string) error {
	return fmt.Errorf("the node at %s runs on a copy of this data folder: empty this one, and it can join as a new node", addr)
}

// refuseTwin keeps a node from starting while it still runs where this folder last knew it to be.
func (n *Node) refuseTwin(ctx context.Context) error {
	record := n.dir.Record()
	var elsewhere []string
	for _, m := range slices.Concat(record.Voters, record.Stores, []consensus.Member{{ID: n.self.ID, Addr: record.ReplacedAt}}) {
		if m.ID == n.self.ID && m.Addr != n.self.Addr && m.Addr != "" {
			elsewhere = append(elsewhere, m.Addr)
		}
	}
	if len(elsewhere) == 0 || !record.Clustered || n.entrance.own.Kind == founding.Restored {
		return nil
	}
	for _, g := range n.greet(ctx, elsewhere, &introduction{Version: model.NewestVersion}) {
		if g.Node.ID == n.self.ID && g.Node.Addr != n.self.Addr {
			return twinError(g.Node.Addr)
		}
	}
	return n.dir.Update(func(r *datadir.Record) { r.ReplacedAt = "" })
}

// leaveToTwin notes where the twin is, or a supervisor would start each in turn to replace the other.
func (n *Node) leaveToTwin(addr string) error {
	if err := n.dir.Update(func(r *datadir.Record) { r.ReplacedAt = addr }); err != nil {
		return err
	}
	return twinError(addr)
}

// hearRun returns where a sender's twin is, if that has replaced it. Only others judge between this node and its own,
// and only those with a log, since a twin of another history is no successor.
func (n *Node) hearRun(from model.NodeID, run uint64, addr string) (replacedAt string) {
	if from == n.self.ID || n.group() == 0 {
		return ""
	}
	return n.runs.Hear(from, run, addr)
}
