package edge

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

const (
	// peersAsked at a time are a fair sample of any number.
	peersAsked  = 4
	peerTimeout = 200 * time.Millisecond
)

// askReach asks an edge for the newest seq that it could serve. One that could take no consumer says 0.
var askReach = rpc.Method[control.None, model.Seq]{Name: "edge.Reach", Lane: rpc.Control}

func (e *Edge) reach(context.Context, *control.None) (*model.Seq, error) {
	if e.Health() != nil || e.missesLeader() {
		return new(model.Seq), nil
	}
	if status := e.feed.Check(time.Now()); status.Running {
		return &status.Last, nil
	}
	beatReply, _ := e.config.Control.LastReply()
	return &beatReply.Bounds.Head, nil
}

func (e *Edge) missesLeader() bool {
	return time.Since(e.config.Control.LastHeard()) >= abandonAfter-leadLasts
}

// peersToAsk draws some edges, evenly over the zones, so that no zone that is cut off makes most of them.
func peersToAsk(view *model.View, id model.NodeID) []*model.Node {
	var edges []*model.Node
	for _, i := range rand.Perm(len(view.Nodes)) {
		if n := &view.Nodes[i]; n.ID != id && n.Takes(model.Edge) && !view.Far(*n) {
			edges = append(edges, n)
		}
	}
	self, _ := view.Node(id)
	return model.Disperse([]*model.Node{&self}, 1+peersAsked, edges)[1:]
}

// noPeerIsAhead reports whether consumers would gain nothing by moving. The peers that say so must be most, or they may be cut off
// together with this one. But an edge that hears the voters of an election is not cut off, however slowly its peers answer.
func (e *Edge) noPeerIsAhead(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	peers := peersToAsk(e.config.Control.View(), e.config.Self)
	var level atomic.Int64
	var ahead atomic.Bool
	var calls sync.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			switch reach, err := askReach.Call(ctx, e.config.Net, peer.Addr, &control.None{}); {
			case err != nil:
			case *reach > e.Newest():
				ahead.Store(true)
				cancel()
			default:
				level.Add(1)
			}
		})
	}
	calls.Wait()
	self, _ := e.config.Control.View().Node(e.config.Self) // if the voters say that it is down, they have a leader
	electing := e.missesLeader() && !self.Down && e.config.Control.HearsMostVoters(time.Now().Add(-abandonAfter))
	return !ahead.Load() && (electing || 2*(level.Load()+1) > int64(len(peers)+1))
}
