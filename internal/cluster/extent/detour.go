package extent

import (
	"context"
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// In a partial partition, both synced copies of a record may be on the far side, and the
// feed cannot pass that record. So a store that the view has written off is also asked through other nodes.
const (
	goBetweens    = 3
	detourTimeout = time.Second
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

// route is a way to a store. Via is the go-between's address, or empty.
type route struct {
	store model.Node
	via   string
}

// detours returns routes to those of the stores that the view has written off, and the other stores.
func (r *Reader) detours(stores []model.NodeID) (routes []route, rest []model.NodeID) {
	view := r.cluster.View()
	writtenOff := func(n model.Node) bool { return n.Down || n.Degraded != "" }
	for _, id := range stores {
		store, _ := view.Node(id)
		if !writtenOff(store) {
			rest = append(rest, id)
			continue
		}
		enough := len(routes) + goBetweens
		for _, i := range rand.Perm(len(view.Nodes)) {
			if n := view.Nodes[i]; len(routes) < enough && !writtenOff(n) && n.Addr != r.net.Addr() && n.Roles.Has(model.Store|model.Edge) && !view.Far(n) {
				routes = append(routes, route{store, n.Addr})
			}
		}
	}
	return routes, rest
}
