package node

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/store/rulings"
	"driftwood.example/driftwood/internal/system/wait"
)

// openRulings is for every node, since any may have been a store, or be the only one with an --archive.
func (n *Node) openRulings() error {
	file, err := rulings.Open(vfs.Default, n.dir.Path("rulings"))
	if err != nil {
		return err
	}
	n.rulings = &rulings.Keeper{Self: n.self.ID, File: file, Cluster: n.cluster, Stores: n.lastStores, Control: n.control, Archive: n.archive, Log: n.Log}
	control.KeptRulings.Handle(n.net, n.rulings.Kept)
	control.SaveRulings.Handle(n.net, n.rulings.Save)
	control.ArchivedBranches.Handle(n.net, n.rulings.ArchivedBranches)
	control.ArchivedOfBranch.Handle(n.net, n.rulings.ArchivedOfBranch)
	control.FiledBranches.Handle(n.net, n.rulings.FiledBranches)
	control.FiledOfBranch.Handle(n.net, n.rulings.FiledOfBranch)
	return nil
}

// Questions lists the rulings of other branches that the relay lacks.
func (n *Node) Questions(ctx context.Context) ([]control.Question, error) {
	questions, err := askElected(ctx, n, control.ListQuestions, &control.None{})
	if err != nil {
		return nil, err
	}
	return *questions, nil
}

// Answer applies or rejects some of them.
func (n *Node) Answer(ctx context.Context, answer control.Answer) error {
	_, err := askElected(ctx, n, control.AnswerQuestion, &answer)
	return err
}

// electedPatience covers the moment between the last answer and a leader's first call.
const electedPatience, electedPoll = time.Second, 50 * time.Millisecond

// askElected calls the leader or, while there is none, this node, which may be elected and waiting.
func askElected[Q, A any](ctx context.Context, n *Node, method rpc.Method[Q, A], request *Q) (*A, error) {
	for began := time.Now(); time.Since(began) < electedPatience && ctx.Err() == nil; wait.Sleep(ctx, electedPoll) {
		if reply, led := n.control.LastReply(); led && reply.Starting == "" {
			return control.CallOrGiveUp(ctx, n.control, method, request)
		}
		if n.sequencer.Load() != nil {
			reply, err := method.Call(ctx, n.net, n.net.Addr(), request)
			if !errors.Is(err, control.ErrNotLeader) {
				return reply, err
			}
		}
	}
	return nil, web.Errorf(http.StatusServiceUnavailable, wire.Unavailable, "%s", n.whyNoLeader())
}

func (n *Node) lastStores() (ids []model.NodeID) {
	for _, store := range n.dir.Record().Stores {
		ids = append(ids, store.ID)
	}
	return ids
}
