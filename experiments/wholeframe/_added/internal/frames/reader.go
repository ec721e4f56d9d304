package frames

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/control"
	"driftwood.example/driftwood/internal/model"
	"driftwood.example/driftwood/internal/rpc"
)

// patience is how long a replica may lag before another is asked.
const patience = 500 * time.Millisecond

var errLeading = rpc.NewError("ask a follower")

type request struct {
	Locations []model.Location
	Insist    bool // even of the leader
}

type reply struct {
	Count    int
	Payloads [][]byte `cbor:"-"`
}

func (r *reply) Attachments() []*[]byte { return Fields(&r.Payloads, r.Count) }

// Fields points to the n slices of a list, which it makes if it is not there yet.
func Fields(list *[][]byte, n int) (fields []*[]byte) {
	if *list == nil {
		*list = make([][]byte, n)
	}
	for i := range *list {
		fields = append(fields, &(*list)[i])
	}
	return fields
}

func read(lane rpc.Lane) rpc.Method[request, reply] {
	return rpc.Method[request, reply]{Name: fmt.Sprint("frames.Read", lane), Lane: lane}
}

// Serve answers edges. The leader's links are the scarce ones, so it sends others to a follower.
func Serve(net *rpc.Network, leading func() bool) {
	for _, lane := range []rpc.Lane{rpc.Live, rpc.Bulk} {
		read(lane).Handle(net, func(ctx context.Context, r *request) (*reply, error) {
			if leading() && !r.Insist {
				return nil, errLeading
			}
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			payloads, err := readLocal(ctx, r.Locations)
			return &reply{len(payloads), payloads}, err
		})
	}
}

// Reader reads from this node's replica if it has one, and otherwise from a follower's.
type Reader struct {
	Self    model.NodeID
	Net     *rpc.Network
	Control *control.Client
	turn    atomic.Uint64
}

// ReadShards implements assemble.Payloads. It reads every shard.
func (r *Reader) ReadShards(ctx context.Context, _ []model.NodeID, locations []model.Location, _ model.Cover, lane rpc.Lane) ([][]byte, error) {
	voters := slices.DeleteFunc(slices.Clone(r.Control.View().Nodes), func(n model.Node) bool { return !n.Voter || n.Down })
	if slices.ContainsFunc(voters, func(n model.Node) bool { return n.ID == r.Self }) {
		if answer, err := read(lane).Call(ctx, r.Net, r.Net.Addr(), &request{locations, true}); err == nil {
			return answer.Payloads, nil
		}
	}
	failures := errors.New("no replica has the payloads")
	for attempt := range 2 * len(voters) {
		turn := r.turn.Load()
		voter := voters[(uint64(r.Self)%64+turn)%uint64(len(voters))]
		answer, err := read(lane).Call(ctx, r.Net, voter.Addr, &request{locations, attempt >= len(voters)})
		if err == nil {
			return answer.Payloads, nil
		}
		r.turn.CompareAndSwap(turn, turn+1)
		failures = errors.Join(failures, err)
	}
	return nil, failures
}
