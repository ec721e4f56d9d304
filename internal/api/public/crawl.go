package public

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/outside/outbound"
)

const (
	maxBody      = 4096 // far more than a name needs, and little for a slow stranger to pin
	maxInFlight  = 512
	describeTime = 8 * time.Second
)

// desk answers requestCrawl. It refuses what is over a limit at once, and queues nothing.
type desk struct {
	inFlight *semaphore.Weighted
	// New hosts have a limit of their own, so that a flood of them cannot keep a known one from being redialled.
	requests, newHosts limit
	perHost            *web.Buckets[string]
}

// limit is charged to the address first, so that one address cannot use up the overall share.
type limit struct {
	perAddress *web.Buckets[netip.Prefix]
	overall    *rate.Limiter
}

func (l limit) allow(client netip.Addr) bool {
	return l.perAddress.Allow(access.AddressGroup(client)) && l.overall.Allow()
}

func newDesk() *desk {
	return &desk{
		inFlight: semaphore.NewWeighted(maxInFlight),
		requests: limit{web.NewBuckets[netip.Prefix](2, 100), rate.NewLimiter(200, 1000)},
		newHosts: limit{web.NewBuckets[netip.Prefix](rate.Every(time.Minute), 20), rate.NewLimiter(control.NewHostRate, control.NewHostBurst)},
		perHost:  web.NewBuckets[string](rate.Every(10*time.Second), 10),
	}
}

// requestCrawl has a known host redialled, and adds a new one if it answers as a host of accounts.
func (d *desk) requestCrawl(c *web.Call) any {
	client := access.ClientAddress(c.Request, c.TrustedProxies)
	limited := !c.AllowPrivate || !access.IsLocal(client)
	if limited && !d.requests.allow(client) {
		return web.TooMany("requests to crawl")
	}
	c.Body = http.MaxBytesReader(nil, c.Body, maxBody)
	host := c.Hostname(web.Body[struct{ Hostname string }](c).Hostname)
	if !c.OK() || (limited && !d.perHost.Allow(host)) || !d.inFlight.TryAcquire(1) {
		return web.TooMany("requests to crawl this host")
	}
	defer d.inFlight.Release(1)
	web.Ask(c, control.Admissible, host)
	if c.FindHost(host) == nil && c.OK() {
		if limited && !d.newHosts.allow(client) {
			return web.TooMany("new hosts")
		}
		c.Check(describe(c, host))
	}
	web.Ask(c, control.CrawlHosts, control.Crawl{Names: []string{host}})
	return nil
}

func describe(c *web.Call, host string) error {
	ctx, cancel := context.WithTimeout(c.Context(), describeTime)
	defer cancel()
	switch err := c.Outbound.DescribeServer(ctx, host); {
	case err == nil:
		return nil
	case errors.Is(err, outbound.ErrIsRelay):
		return web.Invalid("%s: %s", host, outbound.ErrIsRelay)
	case outbound.Refusal(err).Status != 0:
		return web.Invalid("%s answered com.atproto.server.describeServer with status %d", host, outbound.Refusal(err).Status)
	default: // the cause may name an internal address, or tell a stranger which names exist inside
		return web.Invalid("%s gave no valid answer to com.atproto.server.describeServer: check its DNS name, its certificate, and that it is reachable from outside", host)
	}
}
