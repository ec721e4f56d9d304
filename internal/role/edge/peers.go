package edge

import (
	"context"
	"math/rand/v2"
	"slices"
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

// askReach asks an edge for the newest seq that it could serve. One that is unhealthy says 0.
var askReach = rpc.Method[control.None, model.Seq]{Name: "edge.Reach", Lane: rpc.Control}

func (e *Edge) reach(context.Context, *control.None) (*model.Seq, error) {
	if e.Health() != nil {
		return new(model.Seq), nil
	}
	if status := e.feed.Check(time.Now()); status.Running {
		return &status.Last, nil
	}
	beatReply, _ := e.config.Control.LastReply()
	return &beatReply.Bounds.Head, nil
}

// noPeerIsAhead reports whether consumers would gain nothing by moving. The
// peers that say so must be most, or they may be cut off together with this one.
func (e *Edge) noPeerIsAhead(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(e.config.Control.View().Nodes), func(n model.Node) bool {
		return n.ID == e.config.Self || !n.Takes(model.Edge)
	})
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = peers[:min(len(peers), peersAsked)]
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
	return !ahead.Load() && 2*(level.Load()+1) > int64(len(peers)+1)
}
