package consensus

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

const partingTimeout = 500 * time.Millisecond

var partingCall = rpc.Method[core.Envelope, struct{}]{Name: "consensus.Parting"}

// part follows the end of the loop.
func (n *Node) part() {
	ctx, cancel := context.WithTimeout(context.Background(), partingTimeout)
	defer cancel()
	last := n.core.Part()
	if n.keepMemo != nil {
		n.keepMemo(n.core.Memo())
	}
	for _, e := range last {
		_, _ = partingCall.Call(ctx, n.net, e.To.Addr, &e) // without it, the next run waits for more voters
	}
}

func (n *Node) receiveParting(ctx context.Context, e *core.Envelope) (*struct{}, error) {
	return ask(ctx, n, func() (*struct{}, error) {
		n.core.Receive(*e)
		return &struct{}{}, nil
	})
}
