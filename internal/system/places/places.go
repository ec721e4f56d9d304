// Package places bounds how many strangers may be in the middle of something at once.
//
// A plain semaphore would let those who stall keep everyone else out. Here the oldest holder
// gives way to one who waits, once it has had its grace, since an honest one is done by then.
package places

import (
	"container/list"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/system/wait"
)

// Places is safe for concurrent use.
type Places struct {
	grace time.Duration
	// free has the places. Only the first in line waits for it.
	free, first *semaphore.Weighted

	mu      sync.Mutex
	holders list.List // of *holder, oldest first, without those that have been told to go
}

type holder struct {
	since time.Time
	evict func()
}

// New returns so many places, and at least one.
func New(count int, grace time.Duration) *Places {
	return &Places{grace: grace, free: semaphore.NewWeighted(int64(max(count, 1))), first: semaphore.NewWeighted(1)}
}

// Take waits in turn for a place, until ctx ends. Evict must not block, and must lead to a call of
// leave. It is not called once leave has returned. Leave may be called more than once.
func (p *Places) Take(ctx context.Context, evict func()) (leave func(), err error) {
	if err := p.first.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.first.Release(1)
	if !p.free.TryAcquire(1) {
		if err := p.await(ctx); err != nil {
			return nil, err
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	place := p.holders.PushBack(&holder{time.Now(), evict})
	return sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.holders.Remove(place)
		p.free.Release(1)
	}), nil
}

func (p *Places) await(ctx context.Context) error {
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for pause := time.Duration(0); wait.Sleep(waiting, pause); {
			pause = p.evictOldest()
		}
	}()
	return p.free.Acquire(ctx, 1)
}

// evictOldest does so if that one's grace is over, and returns how long to wait before the next try.
func (p *Places) evictOldest() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if front := p.holders.Front(); front != nil {
		oldest := front.Value.(*holder)
		if left := p.grace - time.Since(oldest.since); left > 0 {
			return left
		}
		p.holders.Remove(front)
		oldest.evict()
	}
	return p.grace
}
