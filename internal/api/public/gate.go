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
	"driftwood.example/driftwood/internal/cluster/access"
)

const (
	maxWait = 5 * time.Second
	// One stranger's address, or one key, has at most such a part of a gate's queue and of its slots.
	addressShare, keyShare = 8, 2
)

// gate bounds what admitted reads of one kind can cost the leader, which also orders the feed.
type gate struct {
	slots   int64
	working *semaphore.Weighted
	pace    *rate.Limiter
	room    int // requests that wait, work, or are being answered

	mu     sync.Mutex
	inside int
	shares map[client]*share
}

// share is what one client has of a gate.
type share struct {
	working *semaphore.Weighted
	inside  int
}

func newGate(slots int64, perSecond, room int) *gate {
	return &gate{
		slots: slots, working: semaphore.NewWeighted(slots), pace: rate.NewLimiter(rate.Limit(perSecond), perSecond),
		room: room, shares: map[client]*share{},
	}
}

// client is a key or a stranger's address. Private addresses without a key are the zero one, whose share is the whole.
type client struct {
	key     string
	address netip.Prefix
}

func clientOf(r *http.Request) client {
	pass := access.PassOf(r.Context())
	if pass.Key == "" && !access.IsLocal(pass.Address) {
		return client{address: access.AddressGroup(pass.Address)}
	}
	return client{key: pass.Key}
}

func (c client) parts() int {
	switch {
	case c.key != "":
		return keyShare
	case c.address.IsValid():
		return addressShare
	}
	return 1
}

// enter returns a nil share if there is no room.
func (g *gate) enter(c client) (own *share, leave func()) {
	parts := c.parts()
	g.mu.Lock()
	defer g.mu.Unlock()
	if own = g.shares[c]; own == nil {
		own = &share{working: semaphore.NewWeighted(max(g.slots/int64(parts), 1))}
	}
	if g.inside >= g.room || own.inside >= g.room/parts {
		return nil, nil
	}
	g.shares[c], g.inside, own.inside = own, g.inside+1, own.inside+1
	return own, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.inside, own.inside = g.inside-1, own.inside-1; own.inside == 0 {
			delete(g.shares, c)
		}
	}
}

// await waits until one who is inside may work.
func (g *gate) await(ctx context.Context, own *share) (done func(), err error) {
	if err := own.working.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err = g.pace.Wait(ctx); err == nil {
		err = g.working.Acquire(ctx, 1)
	}
	if err != nil {
		own.working.Release(1)
		return nil, err
	}
	return func() { g.working.Release(1); own.working.Release(1) }, nil
}

// guard admits a query, and paces it.
func (g *gate) guard(backend web.Backend, read func(*web.Call) any) http.Handler {
	return backend.Gate.Guard(access.Query, g.paced(backend, read))
}

// apart guards a read whose slow requests have slots of their own, so that the others never wait behind them.
func apart(backend web.Backend, isSlow func(*http.Request) bool, read func(*web.Call) any) http.Handler {
	gates := map[bool]http.Handler{false: newGate(4, 200, 128).guard(backend, read), true: newGate(2, 200, 128).guard(backend, read)}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { gates[isSlow(r)].ServeHTTP(w, r) })
}

// paced is for a request that has a pass.
func (g *gate) paced(backend web.Backend, read func(*web.Call) any) http.Handler {
	return g.within(func(own *share) http.Handler {
		return backend.Handle(func(c *web.Call) any {
			if !c.AwaitLeader() { // before it takes a slot that others wait for
				return web.ErrNoLeader
			}
			ctx, cancel := context.WithTimeout(c.Context(), maxWait)
			defer cancel()
			done, err := g.await(ctx, own)
			if err != nil {
				if _, led := c.Control.LastReply(); !led {
					return web.ErrNoLeader
				}
				return web.TooMany("requests")
			}
			defer done()
			return read(c)
		})
	})
}

// Bounded lets so many requests that have a pass inside at once, and gives each client its share of that.
func Bounded(room int, next http.Handler) http.Handler { return newGate(0, 0, room).bounded(next) }

// bounded is like paced, but limits only how many requests are inside.
func (g *gate) bounded(next http.Handler) http.Handler {
	return g.within(func(*share) http.Handler { return next })
}

func (g *gate) within(next func(*share) http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		own, leave := g.enter(clientOf(r))
		if own == nil {
			web.Fail(w, web.TooMany("requests at once"))
			return
		}
		defer leave()
		next(own).ServeHTTP(w, r)
	})
}
