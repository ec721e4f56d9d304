package public

import (
	"context"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/role/edge/admit"
)

const (
	maxWait = 5 * time.Second
	// addressShare keeps one public address from filling a gate's queue, or its slots.
	addressShare = 8
)

// gate bounds what strangers' reads of one kind can cost the leader, which also orders the feed.
type gate struct {
	working *semaphore.Weighted
	pace    *rate.Limiter
	room    int // requests that wait, work, or are being answered
	inside  *admit.Roster

	mu     sync.Mutex
	share  int64 // of the working, for one public address
	shares map[netip.Prefix]*share
}

type share struct {
	*semaphore.Weighted
	users int
}

func newGate(working int64, perSecond, room int) *gate {
	return &gate{
		working: semaphore.NewWeighted(working), pace: rate.NewLimiter(rate.Limit(perSecond), perSecond),
		room: room, inside: admit.NewRoster(room, 0), share: max(working/addressShare, 1), shares: map[netip.Prefix]*share{},
	}
}

// enter waits until a client may work.
func (g *gate) enter(ctx context.Context, client netip.Addr) (leave func(), err error) {
	own, done := g.shareOf(admit.AddressGroup(client))
	cost := int64(1)
	if web.IsLocal(client) {
		cost = 0
	}
	if err := own.Acquire(ctx, cost); err != nil {
		done()
		return nil, err
	}
	if err = g.pace.Wait(ctx); err == nil {
		err = g.working.Acquire(ctx, 1)
	}
	giveBack := func() { own.Release(cost); done() }
	if err != nil {
		giveBack()
		return nil, err
	}
	return func() { g.working.Release(1); giveBack() }, nil
}

func (g *gate) shareOf(group netip.Prefix) (own *share, done func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if own = g.shares[group]; own == nil {
		own = &share{Weighted: semaphore.NewWeighted(g.share)}
		g.shares[group] = own
	}
	own.users++
	return own, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if own.users--; own.users == 0 {
			delete(g.shares, group)
		}
	}
}

func (g *gate) guard(backend web.Backend, read func(*web.Call) any) http.Handler {
	paced := backend.Handle(func(c *web.Call) any {
		if !c.AwaitLeader() { // before it takes a slot that others wait for
			return web.ErrNoLeader
		}
		ctx, cancel := context.WithTimeout(c.Context(), maxWait)
		defer cancel()
		leave, err := g.enter(ctx, admit.ClientAddress(c.Request, backend.TrustedProxies))
		if err != nil {
			if _, led := c.Control.LastReply(); !led {
				return web.ErrNoLeader
			}
			return web.TooMany("requests")
		}
		defer leave()
		return read(c)
	})
	return g.admit(backend, paced)
}

// apart guards a read whose slow requests have slots of their own, so that the others never wait behind them.
func apart(backend web.Backend, isSlow func(*http.Request) bool, read func(*web.Call) any) http.Handler {
	gates := map[bool]http.Handler{false: newGate(4, 200, 128).guard(backend, read), true: newGate(2, 200, 128).guard(backend, read)}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { gates[isSlow(r)].ServeHTTP(w, r) })
}

// admit bounds only how many requests are inside.
func (g *gate) admit(backend web.Backend, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		client, share := admit.ClientAddress(r, backend.TrustedProxies), g.room/addressShare
		if web.IsLocal(client) {
			share = g.room
		}
		if g.inside.EnterUpTo(client, share) != nil {
			web.Fail(w, web.TooMany("requests at once"))
			return
		}
		defer g.inside.Leave(client)
		next.ServeHTTP(w, r)
	})
}

// unlessBanned refuses an address that is banned from the feeds.
func unlessBanned(backend web.Backend, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if admit.Banned(backend.Control.View(), admit.ClientAddress(r, backend.TrustedProxies)) {
			admit.RefusedAsBanned.Write(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}
