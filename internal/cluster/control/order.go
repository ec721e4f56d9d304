package control

import (
	"context"
	"errors"
	"io"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// pushOrder answers one request of ReadOrder, and then those that would follow it.
var pushOrder = rpc.Stream[OrderRequest, OrderReply]{Name: "sequencer.PushOrder", Lane: rpc.Live}

// Only pushedReplies are on their way at once, so that few can grow old before a reader that has fallen behind. It asks
// for a renewal whenever it has taken as many, since a new stream would cost a distant one a round trip.
const pushedReplies, renewal = 64, 32

// HandleOrder serves ReadOrder, and the calls of an OrderFeed.
func HandleOrder(net *rpc.Network, read func(context.Context, *OrderRequest) (*OrderReply, error)) {
	ReadOrder.Handle(net, read)
	pushOrder.Handle(net, func(ctx context.Context, pipe *rpc.Pipe[OrderReply, OrderRequest]) error {
		first, err := pipe.Recv()
		if err != nil {
			return err
		}
		request := *first
		for left := pushedReplies; left > 0 || request.Renews; left-- {
			if left == 0 {
				if _, err := pipe.Recv(); err != nil {
					return err
				}
				left = renewal
			}
			reply, err := read(ctx, &request)
			if err != nil {
				return err
			}
			var goesOn bool
			request.After, goesOn = reply.next(request.After)
			if err := pipe.Send(reply); err != nil || !goesOn {
				return err
			}
		}
		return nil
	})
}

// next is where a reader is after the reply. Only it can tell where it goes on after a segment, a jump or an expiry.
func (r *OrderReply) next(after model.Seq) (_ model.Seq, known bool) {
	if n := len(r.Records); n > 0 && r.Segment == nil {
		return r.Records[n-1].Last(), true
	}
	return after, r.Segment == nil && r.Bounds.Head <= after
}

// OrderFeed reads the order log at its head, where the leader sends each entry's records without being asked.
// It is not safe for concurrent use, and its requests may differ only in After.
type OrderFeed struct {
	client *Client
	pipe   *rpc.Pipe[OrderRequest, OrderReply]
	end    context.CancelFunc
	after  model.Seq // of the request that the pipe answers next
	taken  int       // from the pipe
}

// NewOrderFeed returns a feed, which holds a stream until the context of its reads ends.
func NewOrderFeed(c *Client) *OrderFeed { return &OrderFeed{client: c, end: func() {}} }

// Read gives what a Call of ReadOrder would.
func (f *OrderFeed) Read(ctx context.Context, request *OrderRequest) (*OrderReply, error) {
	reply, err := f.receive(ctx, *request)
	if errors.Is(err, io.EOF) {
		reply, err = f.receive(ctx, *request)
	}
	if err == nil {
		return reply, nil
	}
	return Call(ctx, f.client, ReadOrder, request) // which outwaits an election, and tells any other error
}

func (f *OrderFeed) receive(ctx context.Context, request OrderRequest) (reply *OrderReply, err error) {
	if f.pipe == nil || f.after != request.After {
		f.end()
		ctx, f.end = context.WithCancel(ctx)
		f.taken, request.Renews = 0, true
		if f.pipe, err = Open(ctx, f.client, pushOrder); err == nil {
			err = f.pipe.Send(&request)
		}
	}
	if err == nil {
		reply, err = f.pipe.Recv()
	}
	if err != nil {
		f.pipe = nil
		return nil, err
	}
	if f.taken++; f.taken%renewal == 0 {
		_ = f.pipe.Send(&request) // the next Recv tells of any error
	}
	f.client.noteReply(reply)
	f.after, _ = reply.next(request.After)
	return reply, nil
}
