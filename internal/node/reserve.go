package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// reserveTime outlasts the creation of a cluster, and the time that its founders take to hear of it.
const reserveTime = 15 * time.Second

// reserveCall asks a node that is in no cluster to be founder of none but the caller's.
var reserveCall = rpc.Method[model.NodeID, struct{}]{Name: "node.Reserve"}

// reserve keeps two nodes from each creating a cluster of the same founders. All ask in the same order, so one of them wins.
func (n *Node) reserve(ctx context.Context, founders []model.Node) error {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	for _, founder := range slices.SortedFunc(slices.Values(founders), func(a, b model.Node) int { return cmp.Compare(a.ID, b.ID) }) {
		if _, err := reserveCall.Call(ctx, n.net, founder.Addr, &n.self.ID); err != nil {
			return fmt.Errorf("%s: %w", founder.Addr, err)
		}
	}
	return nil
}

type reservation struct {
	mu    sync.Mutex
	by    model.NodeID
	until time.Time
}

func (r *reservation) answer(n *Node) func(context.Context, *model.NodeID) (*struct{}, error) {
	return func(_ context.Context, caller *model.NodeID) (*struct{}, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if n.cluster() != 0 || r.by != *caller && time.Now().Before(r.until) {
			return nil, errors.New("the cluster exists already, or another node is creating it; new nodes join it by themselves")
		}
		r.by, r.until = *caller, time.Now().Add(reserveTime)
		return &struct{}{}, nil
	}
}
