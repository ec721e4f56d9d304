package repair

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
)

// mostHostPause is the longest pause after a host fails, unless it asks for more.
const mostHostPause = 30 * time.Second

// gate paces one kind of request to one host.
type gate struct {
	slots *semaphore.Weighted

	mu       sync.Mutex
	failing  policy.Spell
	openTime time.Time
}

func newGate(slots int64) *gate { return &gate{slots: semaphore.NewWeighted(slots)} }

// pass makes a request once the host has room for it and wants it.
func (g *gate) pass(ctx context.Context, request func() error) error {
	return holding(ctx, g.slots, func() error {
		for delay := g.closedFor(); delay > 0; delay = g.closedFor() {
			if !wait.Sleep(ctx, delay) {
				return ctx.Err()
			}
		}
		err := request()
		g.note(err)
		return err
	})
}

func (g *gate) closedFor() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Until(g.openTime)
}

func (g *gate) note(err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !isHostTrouble(err) {
		g.failing = policy.Spell{}
		return
	}
	now := time.Now()
	g.openTime = now.Add(max(g.openTime.Sub(now), outbound.RetryAfter(err), g.failing.Again(now, mostHostPause)))
}

// isHostTrouble tells a failure that any request would have met from one account's own.
func isHostTrouble(err error) bool {
	_, network := errors.AsType[*net.OpError](err)
	return network || outbound.RetryAfter(err) > 0 || outbound.Refusal(err).Status >= http.StatusBadGateway
}

func holding(ctx context.Context, slots *semaphore.Weighted, work func() error) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return work()
}
