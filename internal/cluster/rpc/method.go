package rpc

import "context"

// Method is a call with one request and one reply.
type Method[Q, A any] struct {
	Name string
	Lane Lane
}

// Handle serves the method. Calls run concurrently.
func (m Method[Q, A]) Handle(n *Network, serve func(context.Context, *Q) (*A, error)) {
	n.handlers.Store(m.Name, handler{local: serve, single: true, remote: func(stream messages) error {
		request := new(Q)
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		reply, err := serve(stream.Context(), request)
		if err != nil {
			return err
		}
		return stream.SendMsg(reply)
	}})
}

// Call makes one attempt. It fails at once if addr is known to be unreachable.
func (m Method[Q, A]) Call(ctx context.Context, n *Network, addr string, request *Q) (*A, error) {
	if addr == n.self {
		h, err := n.handler(m.Name)
		if err != nil {
			return nil, err
		}
		return h.local.(func(context.Context, *Q) (*A, error))(ctx, request)
	}
	reply := new(A)
	to, purpose := routeOf(ctx, addr, m.Lane)
	if err := n.over(ctx, to, func(c *carrier) error { return c.call(ctx, m.Name, purpose, request, reply) }); err != nil {
		return nil, err
	}
	return reply, nil
}
