package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/api/admin"
	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/incarnation"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/node/datadir"
	"driftwood.example/driftwood/internal/node/founding"
	"driftwood.example/driftwood/internal/system/hold"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	helloTimeout  = 2 * time.Second
	helloInterval = 100 * time.Millisecond
	remindAfter   = 10 * time.Second
)

// hello asks a node who it is, and which cluster it is in.
var hello = rpc.Method[introduction, greeting]{Name: "node.Hello"}

type introduction struct {
	Version  model.ClusterVersion
	Restored string       `cbor:",omitempty"` // the caller's address, if its state is to found a group
	Caller   model.NodeID `cbor:",omitempty"` // if it wants to know its Latest
}

type greeting struct {
	Node     model.Node
	Cluster  uint64 // 0 for none yet
	Version  model.ClusterVersion
	FirstSeq model.Seq           `cbor:",omitempty"` // its flag
	Holding  founding.Holding    `cbor:"Standing"`
	Latest   incarnation.Process `cbor:",omitzero"` // of the caller
	// Restored are the addresses of the restored nodes that it knows of, Seen is its highest seq, and Stores are those of its record. Only such a node is told them.
	Restored []string           `cbor:",omitempty"`
	Seen     model.Seq          `cbor:",omitempty"`
	Stores   []consensus.Member `cbor:",omitempty"`
	err      error
}

func (g greeting) failed() bool { return g.err != nil }

// settleMode makes a lone node its own cluster, and refuses to run a member of a cluster alone.
func (n *Node) settleMode() error {
	record, clustered := n.dir.Record(), n.ClusterListen != ""
	n.self = model.Node{ID: record.Node, Fresh: record.Fresh, Succeeds: record.Succeeds, Addr: n.net.Addr(), Roles: n.Roles, Retention: n.Retention, Zone: n.Zone}
	if !clustered && record.Clustered && record.Cluster != 0 && n.entrance.own.Kind != founding.Restored {
		return fmt.Errorf("%s belongs to a member of a cluster: start it with --cluster-listen and --join, as before", n.Data)
	}
	if err := n.dir.Update(func(r *datadir.Record) { r.Clustered = clustered }); err != nil || clustered {
		return err
	}
	return n.enter(datadir.NewID(), []model.Node{n.self})
}

// cluster is the id of the node's cluster, or 0 while it is in none.
func (n *Node) cluster() uint64 { return n.dir.Record().Cluster }

func (n *Node) group() uint64 {
	if service := n.sequencer.Load(); service != nil {
		return service.Group()
	}
	return 0
}

// enter records the node's cluster, once and for good.
func (n *Node) enter(cluster uint64, founders []model.Node) error {
	return n.dir.Update(func(r *datadir.Record) {
		if r.Cluster == 0 {
			r.Cluster, r.Founders = cluster, founders
		}
	})
}

func (n *Node) answerHello(_ context.Context, caller *introduction) (*greeting, error) {
	g := &greeting{Node: n.self, Cluster: n.cluster(), Version: model.NewestVersion, FirstSeq: n.FirstSeq, Latest: register{n}.Latest(caller.Caller)}
	var restored []string
	g.Holding, restored = n.holding(caller.Restored)
	if caller.Restored != "" {
		g.Restored, g.Seen, g.Stores = restored, n.highestSeen(), n.dir.Record().Stores
	}
	return g, n.admit(caller.Version)
}

// greetPeers says hello to every --join address.
func (n *Node) greetPeers(ctx context.Context) []greeting {
	return n.greet(ctx, n.Join, &introduction{Version: model.NewestVersion})
}

func (n *Node) greet(ctx context.Context, addrs []string, intro *introduction) []greeting {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	greetings := make([]greeting, len(addrs))
	var calls sync.WaitGroup
	for i, addr := range addrs {
		calls.Go(func() {
			g, err := hello.Call(ctx, n.net, addr, intro)
			if err == nil && g.Version < model.OldestServed {
				err = rpc.ErrOldProgram
			}
			if err != nil {
				greetings[i].err = fmt.Errorf("%s: %w", addr, err)
				return
			}
			greetings[i] = *g
		})
	}
	calls.Wait()
	return greetings
}

// peersCluster returns the cluster that the peers are in, or 0, and why some did not answer.
func (n *Node) peersCluster(greetings []greeting) (cluster uint64, silent, conflict error) {
	cluster = n.cluster()
	for _, g := range greetings {
		silent = errors.Join(silent, g.err)
		if g.Cluster != 0 && cluster != 0 && g.Cluster != cluster {
			return 0, silent, fmt.Errorf("%s is in another cluster than this node or its other peers: correct --join, or give a new data folder to the node that is to move", g.Node.Addr)
		}
		cluster = max(cluster, g.Cluster)
	}
	return cluster, silent, nil
}

// awaitCluster returns once the node has created a cluster or found one. An empty disk never creates one.
func (n *Node) awaitCluster(ctx context.Context) error {
	var reminded time.Time
	var missed bool // the last reminder named nodes that did not answer
	for n.cluster() == 0 && ctx.Err() == nil {
		cluster, silent, conflict := n.peersCluster(n.greetPeers(ctx))
		switch {
		case conflict != nil:
			return conflict
		case cluster != 0:
			return n.enter(cluster, nil)
		case time.Since(reminded) > remindAfter, missed && silent == nil:
			reminded, missed = time.Now(), silent != nil
			if silent != nil {
				n.Log.Warn("waiting for the nodes that --join names", "unreachable", silent)
			} else {
				n.Log.Info("waiting for a cluster; to create one, run: driftwood cluster init --url " + n.url())
			}
		}
		wait.Sleep(ctx, helloInterval)
	}
	return nil
}

// watchPeers says why a node that is in a cluster hears from no leader.
func (n *Node) watchPeers(ctx context.Context) error {
	for wait.Sleep(ctx, helloTimeout); ctx.Err() == nil; wait.Sleep(ctx, remindAfter) {
		greetings := n.greetPeers(ctx)
		if err := n.refuseOldPeers(greetings); err != nil {
			return err
		}
		_, silent, conflict := n.peersCluster(greetings)
		if conflict != nil {
			n.Log.Error(conflict.Error())
		}
		if _, recent := n.control.LastReply(); !recent && ctx.Err() == nil {
			n.Log.Warn(n.whyNoLeader().Error(), "unreachable", silent)
		}
	}
	return nil
}

// InitCluster creates a cluster of this node and its --join peers, all of which must answer.
func (n *Node) InitCluster(ctx context.Context) error {
	if !n.Roles.Has(model.Sequencer) {
		return errors.New("this node is no sequencer: give --url the address of one that is")
	}
	// A peer that has only just started needs a moment to be dialled again.
	greetings := n.greetPeers(ctx)
	for until := time.Now().Add(helloTimeout); slices.ContainsFunc(greetings, greeting.failed) && time.Now().Before(until); {
		wait.Sleep(ctx, helloInterval)
		greetings = n.greetPeers(ctx)
	}
	cluster, silent, conflict := n.peersCluster(greetings)
	switch {
	case conflict != nil:
		return conflict
	case cluster != 0:
		return admin.ErrClusterExists
	case silent != nil:
		return fmt.Errorf("start every node that --join names, with the same secret, and try again: %w", silent)
	}
	founders, first := []model.Node{n.self}, n.FirstSeq
	for _, g := range greetings {
		if g.Version < model.NewestVersion {
			return fmt.Errorf("%s runs an older driftwood, and a new cluster starts at version %d: upgrade it, and try again", g.Node.Addr, model.NewestVersion)
		}
		founders, first = append(founders, g.Node), max(first, g.FirstSeq)
	}
	if err := n.reserve(ctx, founders); err != nil {
		return err
	}
	if err := n.dir.Update(func(r *datadir.Record) { r.FirstSeq = first }); err != nil {
		return err
	}
	return n.enter(datadir.NewID(), founders)
}

// Wait is the one that this node's health shows, or zero.
func (n *Node) Wait() hold.Wait {
	if shown, waits := errors.AsType[hold.Wait](n.holds.Shown()); waits {
		return shown
	}
	return n.waitForVoters()
}

// SkipRecovery ends that wait, unless it has another name than one that is given.
func (n *Node) SkipRecovery(name string) (hold.Wait, error) {
	if ended, err := n.holds.Skip(name); !errors.Is(err, hold.ErrNoWait) {
		return ended, err
	}
	voters := n.waitForVoters()
	if voters == (hold.Wait{}) {
		return voters, errors.New("this node is not a voter that waits for others")
	}
	if err := voters.Refuses(name); err != nil {
		return hold.Wait{}, err
	}
	n.sequencer.Load().SkipRecovery()
	return voters, nil
}
