package crawl

import (
	"context"
	"sync"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/cluster/control"
)

// coalescer joins the requests that arrive during one call to the leader into the next call.
type coalescer struct {
	control    *control.Client
	byOperator bool

	turn sync.Mutex // held during a call; taken before mu
	mu   sync.Mutex
	open *group
}

type group struct {
	hosts []string
	sent  chan struct{}
	err   error
}

func (c *coalescer) crawl(ctx context.Context, host string) error {
	g, first := c.join(host)
	if first {
		c.send(context.WithoutCancel(ctx), g) // others depend on it
	}
	<-g.sent
	return g.err
}

func (c *coalescer) join(host string) (g *group, first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	first = c.open == nil || len(c.open.hosts) == control.MaxPage
	if first {
		c.open = &group{sent: make(chan struct{})}
	}
	c.open.hosts = append(c.open.hosts, host)
	return c.open, first
}

func (c *coalescer) send(ctx context.Context, g *group) {
	c.turn.Lock()
	defer c.turn.Unlock()
	c.mu.Lock()
	if c.open == g {
		c.open = nil
	}
	c.mu.Unlock()
	_, g.err = web.Ask(ctx, c.control, control.CrawlHosts, control.Crawl{Names: g.hosts, ByOperator: c.byOperator})
	close(g.sent)
}
