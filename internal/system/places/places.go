// Package places bounds how many strangers may be in the middle of something at once.
//
// A plain semaphore would let those who stall keep everyone else out. Here the oldest holder
// gives way to one who waits, once it has had its grace, since an honest one is done by then, or is moving.
package places

import (
	"container/list"
	"context"
	"io"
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
	holders list.List // of *Place, oldest first, without those that have been told to go
}

// Place is one that has been taken.
type Place struct {
	places *Places
	evict  func()
	// The lock of places guards these.
	since  time.Time
	inLine *list.Element
	left   bool

	unread int // bytes until its grace begins again
}

// progress is so many bytes, which a link of 100 kbit/s brings within two seconds.
const progress = 24 << 10

// Leave gives the place back, and may be called more than once.
func (h *Place) Leave() {
	p := h.places
	p.mu.Lock()
	defer p.mu.Unlock()
	if !h.left {
		h.left = true
		p.holders.Remove(h.inLine)
		p.free.Release(1)
	}
}

// Reading returns a reader that begins the holder's grace again for as long as bytes keep coming.
func (h *Place) Reading(from io.Reader) io.Reader { return reading{h, from} }

type reading struct {
	*Place
	from io.Reader
}

func (r reading) Read(into []byte) (int, error) {
	n, err := r.from.Read(into)
	if r.unread -= n; r.unread <= 0 {
		r.places.mu.Lock()
		defer r.places.mu.Unlock()
		r.since, r.unread = time.Now(), progress
		r.places.holders.MoveToBack(r.inLine)
	}
	return n, err
}

// New returns so many places, and at least one.
func New(count int, grace time.Duration) *Places {
	return &Places{grace: grace, free: semaphore.NewWeighted(int64(max(count, 1))), first: semaphore.NewWeighted(1)}
}

// Take waits in turn for a place, until ctx ends. Evict must not block, and must lead to a call of
// Leave. It is not called once Leave has returned.
func (p *Places) Take(ctx context.Context, evict func()) (*Place, error) {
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
	place := &Place{places: p, evict: evict, since: time.Now(), unread: progress}
	place.inLine = p.holders.PushBack(place)
	return place, nil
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
		oldest := front.Value.(*Place)
		if left := p.grace - time.Since(oldest.since); left > 0 {
			return left
		}
		p.holders.Remove(front)
		oldest.evict()
	}
	return p.grace
}
