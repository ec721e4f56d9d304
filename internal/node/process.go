package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/incarnation"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/node/datadir"
	"driftwood.example/driftwood/internal/node/founding"
	"driftwood.example/driftwood/internal/system/wait"
)

// askPatience is all that a silent peer adds to a start.
const askPatience = 250 * time.Millisecond

const emptyTheCopy = "runs on a copy of this data folder: unless that is a rehearsal, give this one a new folder, and it can join as a new node"

// incarnate numbers this process, unless the last that the folder knows still runs. Two would replace each other at each start.
// With a memo it keeps that one's number, so that the peers refuse it if a copy has run since.
func (n *Node) incarnate(ctx context.Context) error {
	last := n.dir.Record().Process
	if last.Addr != "" && last.Addr != n.self.Addr && n.ClusterListen != "" && n.entrance.own.Kind != founding.Restored {
		g := n.greet(ctx, []string{last.Addr}, &introduction{Version: model.NewestVersion})[0]
		if g.Node.ID == n.self.ID && g.Node.Addr != n.self.Addr {
			return fmt.Errorf("the node at %s %s", g.Node.Addr, emptyTheCopy)
		}
	}
	known := n.countKnownToPeers(ctx)
	n.last.resumed = n.last.resumed && known <= last.Count && last.Addr == n.self.Addr && n.entrance.own.Kind == founding.Voteless
	if n.last.resumed {
		n.process = last
		return nil
	}
	last.Count = max(last.Count, known)
	n.process = incarnation.Next(last, n.self.Addr, time.Now())
	n.note(func(r *datadir.Record) { r.Process = n.process })
	return nil
}

// countKnownToPeers is for an old disk whose clock is slow too. If no peer answers in time, it ends with a MisnumberedError.
func (n *Node) countKnownToPeers(ctx context.Context) (count uint64) {
	if n.ClusterListen == "" || n.cluster() == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	addrs := slices.Clone(n.Join)
	for _, voter := range n.lastVoters() {
		addrs = append(model.Without(addrs, voter.Addr), voter.Addr)
	}
	for _, g := range n.greet(ctx, model.Without(addrs, rpc.LoneAddr), &introduction{Version: model.NewestVersion, Caller: n.self.ID}) {
		count = max(count, g.Latest.Count)
	}
	return count
}

// MisnumberedError ends a node that has followed no leader, and was taken for older than the last process at its own
// address, as one with an old disk and a slow clock is. So is one with a memo from before a copy ran. Opened again, it has a higher number.
type MisnumberedError struct{ error }

// leaveTo is for a process that has been replaced. If the later one has ended, the next start follows that.
func (n *Node) leaveTo(later incarnation.Process) error {
	n.note(func(r *datadir.Record) { r.Process = later })
	err := fmt.Errorf("a later process has started as this node, at %s. If that has stopped, start this one again. If not, it %s", later.Addr, emptyTheCopy)
	if beatReply, _ := n.control.LastReply(); (later.Addr == n.self.Addr || n.last.resumed) && !beatReply.Leading {
		return MisnumberedError{err}
	}
	return err
}

// register is a consensus.Register.
type register struct{ *Node }

func (n register) Latest(of model.NodeID) incarnation.Process {
	return n.peers.Book().LatestIn(n.group(), of)
}

func (n register) Unstored(of model.NodeID) bool {
	return n.Latest(of) != n.dir.Record().Peers.LatestIn(n.group(), of)
}

func (n register) Cluster() uint64 { return n.cluster() }

func (n register) LeftGroups() []uint64 { return n.peers.Book().Left }

// Hear leaves it to others to judge between this node and its own copy, and only to those with a log.
func (n register) Hear(from model.NodeID, sender incarnation.Process) (later *incarnation.Process, saved <-chan struct{}) {
	if group := n.group(); from != n.self.ID && group != 0 {
		return n.peers.Hear(group, from, sender)
	}
	return nil, nil
}

func (n *Node) openRegister() error {
	if err := n.findMemo(); err != nil {
		return err
	}
	book := n.dir.Record().Peers
	if n.last.resumed {
		book = n.last.Peers
	}
	n.peers = incarnation.NewRegister(book, func() { n.note(n.copyPeers) }, n.rememberPeers)
	return nil
}

func (n *Node) copyPeers(r *datadir.Record) { r.Peers = n.peers.Book() }

// storePeers makes up for a write that has failed, and been logged. A voter's start may wait for it, with no leader.
func (n *Node) storePeers(ctx context.Context) error {
	for wait.Lull(ctx, time.Second) {
		_ = n.dir.Update(n.copyPeers)
	}
	return nil
}

// note is for a change of the record without which the node goes on, as it must on a full disk.
func (n *Node) note(change func(*datadir.Record)) {
	if err := n.dir.Update(change); err != nil {
		n.Log.Warn("cannot update the data folder's record", "problem", err)
	}
}
