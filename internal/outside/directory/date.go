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

// clockSlack is how far our clock may be ahead of a directory's before the feed's start goes by the latter.
const clockSlack = time.Minute

// earlierStart reports whether a clock that is ahead has placed the feed's start, and where the server's own puts it.
// That counts unless the feed has a later operation than the server's time.
func (x *exporter) earlierStart(ctx context.Context, millis int64, found position) (_ int64, ahead bool) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout.First)
	defer cancel()
	date, err := x.client.trusted.Date(ctx, string(x.url)+"/_health")
	latest := date.Add(clockSlack).UnixMilli()
	return date.Add(-rewind).UnixMilli(), err == nil && found.Millis <= latest && millis+rewind.Milliseconds() > latest
}
