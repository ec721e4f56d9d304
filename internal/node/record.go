package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/node/datadir"
)

// recordView keeps in the folder what the next start must know before it hears from the cluster.
func (n *Node) recordView(ctx context.Context) error {
	return n.onChange(ctx, time.Second, func() error {
		beatReply, led := n.control.LastReply()
		if !led {
			return nil // the view may come from a voter whose disk is old
		}
		view := n.control.View()
		var voters, stores []consensus.Member
		for _, member := range view.Nodes {
			if member.Voter {
				voters = append(voters, consensus.Member{ID: member.ID, Addr: member.Addr})
			}
			if member.HasFiles() && !member.WrittenOff {
				stores = append(stores, consensus.Member{ID: member.ID, Addr: member.Addr})
			}
		}
		for _, store := range view.Awaited { // the restore may be done again
			stores = append(stores, consensus.Member{ID: store.ID, Addr: store.Addr})
		}
		n.peers.KeepMembers(view)
		n.note(func(r *datadir.Record) {
			if self, member := view.Node(n.self.ID); member {
				r.Fresh, r.Succeeds = false, cmp.Or(self.Succeeds, r.Succeeds)
			}
			r.Format = max(r.Format, view.ClusterVersion)
			if voters != nil {
				r.Voters = voters
			}
			r.Stores, r.Join, r.Peers = stores, n.Join, n.peers.Book()
			r.Followed, r.Rejoin = n.followed(), nil
			if proved, now := n.control.ProvedTime(), time.Now(); !proved.IsZero() && !model.ClocksAgree(now.Add(r.ClockBehind), proved.On(now)) {
				r.ClockBehind = proved.On(now).Sub(now).Round(time.Second)
			}
			for _, jump := range beatReply.Bounds.Jumps {
				r.Jumped = max(r.Jumped, jump.Next)
			}
		})
		return nil
	})
}

// roughTime is the wall clock, less the error that it last had. A start has no better before the time is proved.
func (n *Node) roughTime() time.Time { return time.Now().Add(n.dir.Record().ClockBehind) }

// lastVoters names the voters as the node last knew them. It never waits for the disk.
func (n *Node) lastVoters() []consensus.Member { return n.dir.Record().Voters }

// newPeers are the --join addresses beside which this folder has never followed a leader, so that they may be younger than it.
func (n *Node) newPeers() []string {
	seen := n.dir.Record().Join
	return slices.DeleteFunc(slices.Clone(n.Join), func(addr string) bool { return seen == nil || slices.Contains(seen, addr) })
}

// admit refuses a node whose program is too old for the cluster.
func (n *Node) admit(version model.ClusterVersion) error {
	needed := max(n.control.View().ClusterVersion, n.dir.Record().Format, model.OldestServed)
	if version < needed {
		return fmt.Errorf("the cluster is at version %d, which the calling node's program cannot apply: run a newer driftwood there", needed)
	}
	return nil
}
