package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
)

// recordView keeps in the folder what the next start must know before it hears from the cluster.
func (n *Node) recordView(ctx context.Context) error {
	return n.onChange(ctx, time.Second, func() error {
		if _, led := n.control.LastReply(); !led {
			return nil // the view may come from a voter whose disk is old
		}
		if err := n.saveView(n.control.View()); err != nil {
			n.Log.Warn("cannot update the data folder's record", "problem", err)
		}
		return nil
	})
}

func (n *Node) saveView(view *model.View) error {
	var voters []consensus.Member
	for _, member := range view.Nodes {
		if member.Voter {
			voters = append(voters, consensus.Member{ID: member.ID, Addr: member.Addr})
		}
	}
	n.dirMu.Lock()
	defer n.dirMu.Unlock()
	old := n.dir.Record
	if len(voters) > 0 {
		n.dir.Voters = voters
	}
	n.dir.Format = max(old.Format, view.ClusterVersion)
	if n.dir.Format == old.Format && slices.Equal(n.dir.Voters, old.Voters) {
		return nil
	}
	if err := n.dir.Save(); err != nil {
		n.dir.Record = old
		return err
	}
	n.saved.Store(new(n.dir.Record))
	return nil
}

// lastVoters names the voters as the node last knew them. It never waits for the disk.
func (n *Node) lastVoters() []consensus.Member { return n.saved.Load().Voters }

// admit refuses a node whose program is too old for the cluster.
func (n *Node) admit(version model.ClusterVersion) error {
	needed := max(n.control.View().ClusterVersion, n.saved.Load().Format, model.Version2)
	if version < needed {
		return fmt.Errorf("the cluster is at version %d, which the calling node's program cannot apply: run a newer driftwood there", needed)
	}
	return nil
}
