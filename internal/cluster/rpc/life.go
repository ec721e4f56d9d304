package rpc

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"driftwood.example/driftwood/internal/system/congestion"
)

// Signs is told what the ordinary traffic shows of other nodes, by their addresses.
type Signs interface {
	// Hear follows each request, or message in a stream. Replies do not count, since a node that can only answer does no work.
	Hear(addr string, now time.Time)
	// Refused follows a dial that the machine has answered with no listener.
	Refused(addr string, now time.Time)
}

// Report sends the signs of life to one taker.
func (n *Network) Report(to Signs) { n.signs.Store(&to) }

func (n *Network) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := congestion.Dial(ctx, addr)
	if signs := n.signs.Load(); signs != nil && errors.Is(err, syscall.ECONNREFUSED) {
		(*signs).Refused(addr, time.Now())
	}
	return conn, err
}

// heardStream tells of each message that it receives.
type heardStream struct {
	messages
	from  string
	signs Signs
}

func (n *Network) listenTo(stream messages, from string) messages {
	signs := n.signs.Load()
	if signs == nil {
		return stream
	}
	return heardStream{stream, from, *signs}
}

func (s heardStream) RecvMsg(message any) error {
	err := s.messages.RecvMsg(message)
	if err == nil {
		s.signs.Hear(s.from, time.Now())
	}
	return err
}
