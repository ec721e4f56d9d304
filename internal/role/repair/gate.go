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

// attempt says whether a request is for something that has failed before.
type attempt bool

const firstTry, retry attempt = false, true

// gate paces one kind of request to one host. A host that asks for a pause gets it. One that merely
// fails may do so for only some accounts, so then just the retries wait, and hold no slot meanwhile.
type gate struct {
	slots   *semaphore.Weighted
	silence silence

	mu                  sync.Mutex
	failing             policy.Spell
	openTime, retryTime time.Time
	spareTime           time.Time // see allowance.go
	unanswered          bool      // the last request
	isDown              bool      // the last pause was asked for with a server error, and so is no limit on requests
}

func newGate(slots int64) *gate { return &gate{slots: semaphore.NewWeighted(slots)} }

// pass makes a request once the host has room for it and wants it.
func (g *gate) pass(ctx context.Context, try attempt, request func() error) error {
	return g.passBy(ctx, g.slots, try, request)
}

func (g *gate) isFull() bool {
	if !g.slots.TryAcquire(1) {
		return true
	}
	g.slots.Release(1)
	return false
}

// passBy is pass with other slots than the gate's own.
func (g *gate) passBy(ctx context.Context, slots *semaphore.Weighted, try attempt, request func() error) error {
	if err := g.await(ctx, try); err != nil {
		return err
	}
	return holding(ctx, slots, func() error {
		if err := g.await(ctx, firstTry); err != nil {
			return err
		}
		err := request()
		g.note(err)
		return err
	})
}

func (g *gate) await(ctx context.Context, try attempt) error {
	// A retry waits once, since other requests' failures would put it off for ever.
	for delay := g.closedFor(try); delay > 0; delay = g.closedFor(firstTry) {
		if !wait.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
	return nil
}

func (g *gate) closedFor(try attempt) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if try == retry {
		return max(time.Until(g.openTime), time.Until(g.retryTime))
	}
	return time.Until(g.openTime)
}

func (g *gate) isFailing() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.unanswered || time.Now().Before(g.openTime)
}

// isLimited reports a pause that a host has asked for which is up.
func (g *gate) isLimited() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.isDown && time.Now().Before(g.openTime)
}

func (g *gate) note(err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.unanswered = isHostTrouble(err) || errors.Is(err, context.DeadlineExceeded)
	if !isHostTrouble(err) {
		g.failing = policy.Spell{}
		return
	}
	now := time.Now()
	pause := g.failing.Again(now, mostHostPause)
	g.retryTime = now.Add(pause)
	if asked := outbound.RetryAfter(err); asked > 0 {
		g.openTime = now.Add(max(g.openTime.Sub(now), asked, pause))
		g.isDown = outbound.Refusal(err).Status != http.StatusTooManyRequests
	}
}

// isHostTrouble tells a failure that any request might have met from one account's own.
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
