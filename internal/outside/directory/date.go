package directory

import (
	"context"
	"sync/atomic"
	"time"
)

// Date returns the time of the first directory that tells it.
func (c *Client) Date(ctx context.Context) (time.Time, error) {
	var first atomic.Pointer[time.Time]
	err := anyOf(ctx, c.resolvers, func(ctx context.Context, s *server) error {
		date, err := c.trusted.Date(ctx, s.url+"/_health")
		if err == nil {
			first.CompareAndSwap(nil, &date)
		}
		return err
	})
	if err != nil {
		return time.Time{}, err
	}
	return *first.Load(), nil
}

// DateAt returns a host's time, to hold against the directory's.
func (c *Client) DateAt(ctx context.Context, host string) (time.Time, error) {
	return c.web.Date(ctx, c.web.HostURL(host)+"/xrpc/_health")
}
