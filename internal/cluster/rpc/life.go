package rpc

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// OnMessage has hear called with the address of each node whose request, or message in a stream, arrives.
// Replies do not count, since a node that can only answer does no work.
func (n *Network) OnMessage(hear func(from string)) { n.hear.Store(&hear) }

// heardStream tells of each message that it receives.
type heardStream struct {
	grpc.ServerStream
	from string
	hear func(string)
}

func (n *Network) listenTo(stream grpc.ServerStream) grpc.ServerStream {
	hear := n.hear.Load()
	if hear == nil {
		return stream
	}
	// A node gives its address as its user agent, to which gRPC adds its own.
	from, _, _ := strings.Cut(strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "user-agent"), " "), " ")
	return heardStream{stream, from, *hear}
}

func (s heardStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	if err == nil {
		s.hear(s.from)
	}
	return err
}

// Refuses reports whether the machine at addr says, within the timeout, that nothing listens there.
func Refuses(ctx context.Context, addr string, timeout time.Duration) bool {
	conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", addr)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
