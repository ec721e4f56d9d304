package outbound

import (
	"context"
	"errors"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
)

var errNoFiles = errors.New("this node has no file to spare for another request")

// limited returns a dialer that has at most so many connections open.
func limited(dial dialFunc, most int) dialFunc {
	slots := semaphore.NewWeighted(int64(most))
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		// The transport lets a dial outlive its request.
		waiting, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		if slots.Acquire(waiting, 1) != nil {
			return nil, errNoFiles
		}
		conn, err := dial(ctx, network, address)
		if err != nil {
			slots.Release(1)
			return nil, err
		}
		return &countedConn{conn, sync.OnceFunc(func() { slots.Release(1) })}, nil
	}
}

type countedConn struct {
	net.Conn
	release func()
}

func (c *countedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}
