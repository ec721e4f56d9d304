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

const (
	// After breakerFailures in a row, a directory gets one lookup in each breakerGap until one succeeds.
	breakerFailures = 3
	breakerGap      = 250 * time.Millisecond
)

// pause spares a server for as long as it has asked, and for a gap after each request while it keeps failing.
type pause struct {
	gap time.Duration

	mu          sync.Mutex
	asked, next time.Time
	failures    int
	cause       error
}

// admit answers as the server would, unless a request may be made now.
func (p *pause) admit() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if left := p.asked.Sub(now); left > 0 {
		return &outbound.StatusError{Status: http.StatusTooManyRequests, RetryAfter: left.Round(time.Millisecond)}
	}
	if p.failures >= breakerFailures && now.Before(p.next) {
		return p.cause
	}
	p.next = now.Add(p.gap)
	return nil
}

func (p *pause) record(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil {
		p.failures = 0
		return
	}
	now := time.Now()
	p.failures, p.cause, p.next = p.failures+1, err, now.Add(p.gap)
	p.asked = now.Add(max(p.asked.Sub(now), outbound.RetryAfter(err)))
}

func (p *pause) failing() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.failures >= breakerFailures
}

// server paces the lookups at one place.
type server struct {
	url   string // of a directory
	slots *semaphore.Weighted
	pause pause
	logs  logRecord
}

func newServer(url string, slots int64, gap time.Duration) *server {
	return &server{url: url, slots: semaphore.NewWeighted(slots), pause: pause{gap: gap}}
}

func (s *server) call(ctx context.Context, lookUp func() (model.Identity, error)) (model.Identity, error) {
	if err := s.slots.Acquire(ctx, 1); err != nil {
		return model.Unusable, err
	}
	defer s.slots.Release(1)
	if err := s.pause.admit(); err != nil {
		return model.Unusable, err
	}
	identity, err := lookUp()
	s.pause.record(err)
	return identity, err
}
