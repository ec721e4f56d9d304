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
	count int
	grace time.Duration
	// free has the places. Only the first in line waits for it.
	free, first *semaphore.Weighted

	mu      sync.Mutex
	holders list.List // of *Place, oldest first, without those that have been told to go
}

// Place is what one holder has taken.
type Place struct {
	places *Places
	count  int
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
		p.free.Release(int64(h.count))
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
	r.Moved(n)
	return n, err
}

// Moved is for a holder that does its own reading. Calls must not overlap.
func (h *Place) Moved(bytes int) {
	if h.unread -= bytes; h.unread <= 0 {
		h.places.mu.Lock()
		defer h.places.mu.Unlock()
		h.since, h.unread = time.Now(), progress
		h.places.holders.MoveToBack(h.inLine)
	}
}

// New returns so many places, and at least one.
func New(count int, grace time.Duration) *Places {
	count = max(count, 1)
	return &Places{count: count, grace: grace, free: semaphore.NewWeighted(int64(count)), first: semaphore.NewWeighted(1)}
}

// Take waits in turn for a place, until ctx ends. Evict must not block, and must lead to a call of
// Leave. It is not called once Leave has returned.
func (p *Places) Take(ctx context.Context, evict func()) (*Place, error) {
	return p.TakeMany(ctx, 1, evict)
}

// TakeMany is Take for so many places at once, or for all that there are.
func (p *Places) TakeMany(ctx context.Context, count int, evict func()) (*Place, error) {
	count = min(count, p.count)
	if err := p.first.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.first.Release(1)
	if !p.free.TryAcquire(int64(count)) {
		if err := p.await(ctx, count); err != nil {
			return nil, err
		}
	}
	return p.enter(count, evict), nil
}

// TryTakeMany returns nil where TakeMany would wait.
func (p *Places) TryTakeMany(count int, evict func()) *Place {
	count = min(count, p.count)
	if !p.free.TryAcquire(int64(count)) { // which also fails while another waits
		return nil
	}
	return p.enter(count, evict)
}

func (p *Places) enter(count int, evict func()) *Place {
	p.mu.Lock()
	defer p.mu.Unlock()
	place := &Place{places: p, count: count, evict: evict, since: time.Now(), unread: progress}
	place.inLine = p.holders.PushBack(place)
	return place
}

func (p *Places) await(ctx context.Context, count int) error {
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for pause, freed := time.Duration(0), 0; wait.Sleep(waiting, pause); {
			var more int
			more, pause = p.evictOldest()
			if freed += more; freed >= count {
				pause, freed = p.grace, 0
			}
		}
	}()
	return p.free.Acquire(ctx, int64(count))
}

// evictOldest does so if that one's grace is over. Otherwise it returns how long to wait before the next try.
func (p *Places) evictOldest() (freed int, pause time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	front := p.holders.Front()
	if front == nil {
		return 0, p.grace
	}
	oldest := front.Value.(*Place)
	if left := p.grace - time.Since(oldest.since); left > 0 {
		return 0, left
	}
	p.holders.Remove(front)
	oldest.evict()
	return oldest.count, 0
}
