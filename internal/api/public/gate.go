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
	// addressShare keeps one public address from filling a gate's queue.
	addressShare = 8
)

// gate bounds what strangers' reads of one kind can cost the leader, which also orders the feed.
type gate struct {
	working *semaphore.Weighted
	pace    *rate.Limiter
	room    int // requests that wait, work, or are being answered

	mu        sync.Mutex
	inside    int
	byAddress map[netip.Prefix]int
}

func newGate(working int64, perSecond, room int) *gate {
	return &gate{
		working: semaphore.NewWeighted(working), pace: rate.NewLimiter(rate.Limit(perSecond), perSecond),
		room: room, byAddress: map[netip.Prefix]int{},
	}
}

func (g *gate) guard(backend web.Backend, read func(*web.Call) any) http.Handler {
	paced := backend.Handle(func(c *web.Call) any {
		ctx, cancel := context.WithTimeout(c.Context(), maxWait)
		defer cancel()
		if g.pace.Wait(ctx) != nil || g.working.Acquire(ctx, 1) != nil {
			return web.TooMany("requests")
		}
		defer g.working.Release(1)
		return read(c)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		client := admit.ClientAddress(r, backend.TrustedProxies)
		if !g.enter(client) {
			web.Fail(w, web.TooMany("requests at once"))
			return
		}
		defer g.leave(client)
		paced.ServeHTTP(w, r)
	})
}

func (g *gate) enter(client netip.Addr) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	group := admit.AddressGroup(client)
	if g.inside >= g.room || (!web.IsLocal(client) && g.byAddress[group] >= g.room/addressShare) {
		return false
	}
	g.inside++
	g.byAddress[group]++
	return true
}

func (g *gate) leave(client netip.Addr) {
	g.mu.Lock()
	defer g.mu.Unlock()
	group := admit.AddressGroup(client)
	g.inside--
	g.byAddress[group]--
	if g.byAddress[group] == 0 {
		delete(g.byAddress, group)
	}
}
