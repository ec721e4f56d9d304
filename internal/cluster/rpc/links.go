package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/cluster/rpc/mux"
	"driftwood.example/driftwood/internal/system/backoff"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	dialTimeout = 2 * time.Second
	// keepDialling is for how long after the last call a peer that cannot be reached is dialled.
	keepDialling = time.Minute
)

var redialPauses = backoff.Doubling{First: 50 * time.Millisecond, Most: 250 * time.Millisecond}

// messages is one end of a call between nodes.
type messages interface {
	Context() context.Context
	SendMsg(any) error
	RecvMsg(any) error
}

type route struct {
	addr string
	lane Lane
}

// link is the state of a route. The network's mutex guards it.
type link struct {
	tried   chan struct{} // closed after the first dial
	carrier *carrier      // nil until a dial succeeds
	failure error
	wanted  time.Time
}

// over runs a call on the route's connection, and again on the next if that ends before the call begins.
func (n *Network) over(ctx context.Context, to route, call func(*carrier) error) error {
	for {
		c, err := n.carrierTo(ctx, to)
		if errors.Is(err, ErrOldProgram) {
			return fmt.Errorf("%w: %w", ErrUnreachable, err)
		} else if err != nil {
			return fmt.Errorf("%w: %s: %v", ErrUnreachable, to.addr, err) //nolint:errorlint // its cause must not pass for the call's own error
		}
		if err = call(c); !errors.Is(err, mux.ErrClosed) {
			return fromWire(err)
		}
	}
}

// carrierTo waits only for a route's first dial. Once that has failed, calls fail at once until a later one succeeds.
func (n *Network) carrierTo(ctx context.Context, to route) (*carrier, error) {
	if n.keys.Load() == nil || n.open.Err() != nil {
		return nil, errors.New("this node has no open cluster port")
	}
	n.mu.Lock()
	l := n.links[to]
	if l == nil || l.carrier != nil && l.carrier.Context().Err() != nil {
		l = &link{tried: make(chan struct{}), wanted: time.Now()}
		n.links[to] = l
		go n.keep(to, l)
	}
	c := l.carrier
	n.mu.Unlock()
	if c != nil {
		return c, nil
	}
	if _, err := wait.Receive(ctx, l.tried); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l.wanted = time.Now()
	return l.carrier, l.failure
}

// keep dials until it has a connection, and forgets the link when that ends.
func (n *Network) keep(to route, l *link) {
	for tries, wanted := 1, true; wanted; tries++ {
		c, err := n.connect(to.addr)
		n.mu.Lock()
		l.carrier, l.failure, wanted = c, err, time.Since(l.wanted) < keepDialling
		n.mu.Unlock()
		if tries == 1 {
			close(l.tried)
		}
		if err == nil {
			_, _ = wait.Receive(n.open, c.Context().Done())
			c.Close()
			break
		}
		wanted = wanted && wait.Sleep(n.open, backoff.Jitter(redialPauses.After(tries), rand.Float64()))
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.links[to] == l {
		delete(n.links, to)
	}
}

func (n *Network) connect(addr string) (*carrier, error) {
	ctx, cancel := context.WithTimeout(n.open, dialTimeout)
	defer cancel()
	raw, err := n.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	keys := n.keys.Load()
	conn, err := keys.handshake(ctx, raw, tls.Client)
	if err != nil {
		return nil, err
	}
	c := n.frame(conn, callerPatience, addr, nil)
	keys.bind(c.Conn)
	return c, nil
}
