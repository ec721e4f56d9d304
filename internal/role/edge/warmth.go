package edge

import (
	"context"
	"errors"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/spare"
	"driftwood.example/driftwood/internal/role/edge/stream"
	"driftwood.example/driftwood/internal/system/wait"
)

var errCold = errors.New("the node is gathering the last seconds of the feed, for consumers that would move to it")

// askPeer needs Version9.
var askPeer = rpc.Method[control.None, spare.Peer]{Name: "edge.Peer", Lane: rpc.Control}

func (e *Edge) describe(context.Context, *control.None) (*spare.Peer, error) {
	return &spare.Peer{Framed: e.streams.Framed(), Warm: e.warm.Load() && e.Health() == nil}, nil
}

// askPeers gives the zero value for one that does not answer.
func (e *Edge) askPeers(ctx context.Context) []spare.Peer {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	nodes := peersToAsk(e.config.Control.View(), e.config.Self)
	peers := make([]spare.Peer, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() {
			if peer, err := askPeer.Call(ctx, e.config.Net, n.Addr, &control.None{}); err == nil {
				peers[i] = *peer
			}
		})
	}
	calls.Wait()
	return peers
}

// Cold returns why a crowd would do better on another edge for now. Those that come all the same are served.
func (e *Edge) Cold() error {
	if e.ready.Load() || !e.othersHaveACrowd() {
		return nil
	}
	return errCold
}

// warmUp follows each start and demotion. No consumer's cursor is older than its last notice of progress, so an edge that
// has followed the feed for that long lacks nothing. To fetch those events sooner would fill its link.
func (e *Edge) warmUp(ctx context.Context) {
	for began := time.Now(); wait.Tick(ctx, balanceInterval); {
		switch problem := e.Health(); {
		case errors.Is(problem, stream.ErrDemoted), problem != nil && !e.ready.Load():
			began = time.Now()
			e.ready.Store(false)
			e.warm.Store(false)
		case time.Since(began) >= e.tuning.Quiet:
			e.ready.Store(true)
			e.warm.Store(true)
		case !e.ready.Load():
			e.ready.Store(!e.othersHaveACrowd() || !e.config.Control.View().Reached(model.Version9) || !spare.MayWait(e.askPeers(ctx)))
		}
	}
}
