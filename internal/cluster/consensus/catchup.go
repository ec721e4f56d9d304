package consensus

import (
	"context"
	"slices"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// catchUpStream brings a member the entries that it has missed, in what the feed leaves of the links. Each message is
// answered once it is taken in. It needs Version9.
var catchUpStream = rpc.Stream[[]packet, struct{}]{Name: "consensus.CatchUp", Lane: rpc.Bulk}

// mostUnanswered is above the messages that Raft has in flight.
const mostUnanswered = 16

// catchUp is such a stream, while a member is behind.
type catchUp struct {
	pipe       *rpc.Pipe[[]packet, struct{}]
	release    context.CancelFunc
	unanswered int
}

// catchesUp reports whether envelopes take that stream. They go on doing so until one reaches the last committed entry, or is an answer.
func (l *peerStream) catchesUp(envelopes []core.Envelope) bool {
	if l.behind == nil {
		return core.CatchesUp(envelopes[0].Raft) && l.mayCatchUp != nil && l.mayCatchUp()
	}
	return !slices.ContainsFunc(envelopes, func(e core.Envelope) bool {
		return e.Raft.GetIndex()+uint64(len(e.Raft.GetEntries())) >= e.Raft.GetCommit() && len(e.Raft.GetEntries()) > 0 || e.Raft.GetCommit() == 0
	})
}

func (l *peerStream) sendBehind(ctx context.Context, packets []packet) (err error) {
	if l.behind == nil {
		l.behind = new(catchUp)
		ctx, l.behind.release = context.WithCancel(rpc.For(ctx, rpc.CatchUp))
		l.behind.pipe, err = catchUpStream.Open(ctx, l.net, l.addr)
	}
	if err == nil {
		l.behind.unanswered++
		err = l.behind.pipe.Send(&packets)
	}
	if err == nil {
		err = l.behind.await(mostUnanswered)
	}
	if err != nil {
		l.behind.release()
		l.behind = nil
	}
	return err
}

// endCatchUp waits for the member to take in all that is on its way, which later entries would overtake.
func (l *peerStream) endCatchUp() {
	if l.behind != nil {
		_ = l.behind.await(0) // the member refuses what then leaves a gap
		l.behind.release()
		l.behind = nil
	}
}

func (c *catchUp) await(most int) error {
	for ; c.unanswered > most; c.unanswered-- {
		if _, err := c.pipe.Recv(); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) receiveCatchUp(ctx context.Context, pipe *rpc.Pipe[struct{}, []packet]) (err error) {
	for err == nil {
		if err = n.receiveNext(ctx, pipe); err == nil {
			err = pipe.Send(&struct{}{})
		}
	}
	return err
}
