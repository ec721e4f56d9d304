// Package crawl takes requests to crawl a host, from anyone or from an operator.
package crawl

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/edge/admit"
)

const (
	maxBody      = 4096 // far more than a name needs, and little for a slow stranger to pin
	maxInFlight  = 512
	describeTime = 8 * time.Second
)

// Desk answers both requestCrawl routes. It refuses what is over a limit at once, and queues nothing.
type Desk struct {
	web.Backend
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
	return l.perAddress.Allow(admit.AddressGroup(client)) && l.overall.Allow()
}

// New returns a Desk.
func New(backend web.Backend) *Desk {
	return &Desk{
		Backend:  backend,
		inFlight: semaphore.NewWeighted(maxInFlight),
		requests: limit{web.NewBuckets[netip.Prefix](2, 100), rate.NewLimiter(200, 1000)},
		newHosts: limit{web.NewBuckets[netip.Prefix](rate.Every(time.Minute), 20), rate.NewLimiter(control.NewHostRate, control.NewHostBurst)},
		perHost:  web.NewBuckets[string](rate.Every(10*time.Second), 10),
	}
}

func (d *Desk) host(r *http.Request) (string, error) {
	r.Body = http.MaxBytesReader(nil, r.Body, maxBody)
	body, err := web.Body[struct{ Hostname string }](r)
	if err != nil {
		return "", err
	}
	return web.Host(body.Hostname, d.AllowPrivate)
}

// FromOperator adds any host that is not banned.
func (d *Desk) FromOperator(r *http.Request) error {
	host, err := d.host(r)
	if err == nil {
		_, err = web.Ask(r.Context(), d.Control, control.CrawlHosts, control.Crawl{Names: []string{host}, ByOperator: true})
	}
	return err
}

// FromAnyone has a known host redialled, and adds a new one if it answers as a host of accounts.
func (d *Desk) FromAnyone(r *http.Request) error {
	ctx, client := r.Context(), admit.ClientAddress(r, d.TrustedProxies)
	limited := !d.AllowPrivate || !web.IsLocal(client)
	if limited && !d.requests.allow(client) {
		return web.TooMany("requests to crawl")
	}
	host, err := d.host(r)
	if err != nil {
		return err
	}
	if (limited && !d.perHost.Allow(host)) || !d.inFlight.TryAcquire(1) {
		return web.TooMany("requests to crawl this host")
	}
	defer d.inFlight.Release(1)
	if _, err := web.Ask(ctx, d.Control, control.Admissible, host); err != nil {
		return err
	}
	if _, err = web.Ask(ctx, d.Control, control.GetHost, host); errors.Is(err, control.ErrNotFound) {
		if limited && !d.newHosts.allow(client) {
			return web.TooMany("new hosts")
		}
		err = d.describe(ctx, host)
	}
	if err == nil {
		_, err = web.Ask(ctx, d.Control, control.CrawlHosts, control.Crawl{Names: []string{host}})
	}
	return err
}

func (d *Desk) describe(ctx context.Context, host string) error {
	ctx, cancel := context.WithTimeout(ctx, describeTime)
	defer cancel()
	switch err := d.Outbound.DescribeServer(ctx, host); {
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
