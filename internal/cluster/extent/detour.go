package extent

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

// In a partial partition, both synced copies of a record may be on the far side, and the
// feed cannot pass that record. So a store that the view has written off is also asked through other nodes.
const (
	detourAfter = 50 * time.Millisecond
	goBetweens  = 3
)

type readCall = rpc.Method[ReadRequest, ReadReply]

func forwarded(call readCall) readCall {
	return readCall{Name: call.Name + "Forwarded", Lane: call.Lane}
}

// forwardReads makes this node a go-between.
func (r *Reader) forwardReads() {
	for _, call := range []readCall{LiveRead, BulkRead} {
		forwarded(call).Handle(r.net, func(ctx context.Context, request *ReadRequest) (*ReadReply, error) {
			store, member := r.cluster.View().Node(request.Store)
			if !member {
				return nil, ErrWrongStore
			}
			return call.Call(ctx, r.net, store.Addr, request)
		})
	}
}

// reach makes a call to a store, directly or by a detour.
func (r *Reader) reach(ctx context.Context, call readCall, store model.Node, request *ReadRequest) (*ReadReply, error) {
	direct, giveUp := context.WithCancel(ctx)
	defer giveUp()
	detoured := make(chan *ReadReply, 1)
	defer time.AfterFunc(detourAfter, func() {
		for !r.writtenOff(store.ID) && wait.Sleep(direct, detourAfter) {
		}
		if reply := r.detour(direct, call, request); reply != nil {
			detoured <- reply
			giveUp()
		}
	}).Stop()
	reply, err := call.Call(direct, r.net, store.Addr, request)
	if len(detoured) > 0 {
		return <-detoured, nil
	}
	if errors.Is(err, rpc.ErrUnreachable) && r.writtenOff(store.ID) {
		if reply := r.detour(ctx, call, request); reply != nil {
			return reply, nil
		}
	}
	return reply, err
}

func (r *Reader) writtenOff(store model.NodeID) bool {
	n, _ := r.cluster.View().Node(store)
	return n.Down || n.Degraded != ""
}

// detour returns the first reply that comes through a sound node, or nil.
func (r *Reader) detour(ctx context.Context, call readCall, request *ReadRequest) *ReadReply {
	if ctx.Err() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	nodes := slices.DeleteFunc(slices.Clone(r.cluster.View().Nodes), func(n model.Node) bool {
		return n.Down || n.Degraded != "" || n.Addr == r.net.Addr() || !n.Roles.Has(model.Store|model.Edge)
	})
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	nodes = nodes[:min(len(nodes), goBetweens)]
	replies := make(chan *ReadReply, len(nodes))
	for _, n := range nodes {
		go func() {
			reply, _ := forwarded(call).Call(ctx, r.net, n.Addr, request) // the direct call's error is the one to report
			replies <- reply
		}()
	}
	for range nodes {
		if reply := <-replies; reply != nil {
			return reply
		}
	}
	return nil
}
