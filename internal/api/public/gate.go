package public

import (
	"context"
	"net/http"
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
	inside  *admit.Roster
}

func newGate(working int64, perSecond, room int) *gate {
	return &gate{
		working: semaphore.NewWeighted(working), pace: rate.NewLimiter(rate.Limit(perSecond), perSecond),
		room: room, inside: admit.NewRoster(room, 0),
	}
}

func (g *gate) guard(backend web.Backend, read func(*web.Call) any) http.Handler {
	paced := backend.Handle(func(c *web.Call) any {
		if !c.AwaitLeader() { // before it takes a slot that others wait for
			return web.ErrNoLeader
		}
		ctx, cancel := context.WithTimeout(c.Context(), maxWait)
		defer cancel()
		if g.pace.Wait(ctx) != nil || g.working.Acquire(ctx, 1) != nil {
			if _, led := c.Control.LastReply(); !led {
				return web.ErrNoLeader
			}
			return web.TooMany("requests")
		}
		defer g.working.Release(1)
		return read(c)
	})
	return g.admit(backend, paced)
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
