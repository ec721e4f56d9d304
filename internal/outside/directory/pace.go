package directory

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
)

// pause is the quiet that a server has asked for.
type pause struct {
	mu    sync.Mutex
	until time.Time
}

// extend makes the pause last at least d from now, and returns what is left of it.
func (p *pause) extend(d time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	left := max(d, p.until.Sub(now))
	p.until = now.Add(left)
	return left
}

// check answers as the server would.
func (p *pause) check() error {
	if left := p.extend(0); left > 0 {
		return &outbound.StatusError{Status: http.StatusTooManyRequests, RetryAfter: left.Round(time.Millisecond)}
	}
	return nil
}

// server paces the lookups at one place.
type server struct {
	slots *semaphore.Weighted
	pause pause
}

func newServer(slots int64) *server { return &server{slots: semaphore.NewWeighted(slots)} }

func (s *server) call(ctx context.Context, lookUp func() (model.Identity, error)) (model.Identity, error) {
	if err := s.slots.Acquire(ctx, 1); err != nil {
		return model.Unusable, err
	}
	defer s.slots.Release(1)
	if err := s.pause.check(); err != nil {
		return model.Unusable, err
	}
	identity, err := lookUp()
	s.pause.extend(outbound.RetryAfter(err))
	return identity, err
}

const (
	breakerFailures = 3
	breakerGap      = 250 * time.Millisecond
)

// breaker spares a server that is down: after some failures in a row, it admits
// one request in each gap until one succeeds.
type breaker struct {
	mu       sync.Mutex
	failures int
	cause    string
	nextTry  time.Time
}

// spared is the last failure's text, with no Retry-After to be obeyed a second time.
type spared string

func (s spared) Error() string { return string(s) }

func (b *breaker) isOpen() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.failures >= breakerFailures
}

func (b *breaker) admit(now time.Time) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failures >= breakerFailures && now.Before(b.nextTry) {
		return spared(b.cause)
	}
	b.nextTry = now.Add(breakerGap)
	return nil
}

func (b *breaker) record(err error, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		b.failures = 0
		return
	}
	b.failures, b.cause, b.nextTry = b.failures+1, err.Error(), now.Add(breakerGap)
}
