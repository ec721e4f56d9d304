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

// pushedReplies end a stream, so that few can grow old on their way to a reader that has fallen behind.
const pushedReplies = 64

// HandleOrder serves ReadOrder, and the calls of an OrderFeed.
func HandleOrder(net *rpc.Network, read func(context.Context, *OrderRequest) (*OrderReply, error)) {
	ReadOrder.Handle(net, read)
	pushOrder.Handle(net, func(ctx context.Context, pipe *rpc.Pipe[OrderReply, OrderRequest]) error {
		first, err := pipe.Recv()
		if err != nil {
			return err
		}
		request := *first
		for range pushedReplies {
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
	f.client.noteReply(reply)
	f.after, _ = reply.next(request.After)
	return reply, nil
}
