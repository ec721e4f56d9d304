// Package places bounds how many strangers may be in the middle of something at once.
//
// A plain semaphore would let those who stall keep everyone else out. Here the oldest holder
// gives way to one who waits, once it has had its grace, since an honest one is done by then, or is moving.
// Clients take turns, and moving does not keep a place for one that holds more than another who waits.
package places

import (
	"container/list"
	"context"
	"io"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/system/wait"
)

// Client names who takes a place, such as a range of addresses or a domain. It must be comparable.
type Client any

// Places is safe for concurrent use.
type Places struct {
	count int
	grace time.Duration
	// longest is set where holders need not move.
	longest time.Duration

	mu      sync.Mutex
	free    int
	line    line
	holders list.List // of *Place, oldest first
	// leaving have been told to go, and are no longer among the holders. They have one more grace for that.
	leaving map[*Place]time.Time
}

// Place is what one holder has taken.
type Place struct {
	places *Places
	client Client
	count  int
	evict  func()
	called chan struct{} // while it waits
	about  time.Time     // since when its client counts as being here, or zero
	// The lock of places guards these.
	taken, since time.Time
	inLine       *list.Element
	left         bool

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
		p.dismiss(h)
		delete(p.leaving, h)
		p.free += h.count
		p.callNext()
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
		if h.inLine != nil {
			h.places.holders.MoveToBack(h.inLine)
		}
	}
}

// New returns so many places, and at least one.
func New(count int, grace time.Duration) *Places {
	count = max(count, 1)
	return &Places{count: count, grace: grace, free: count, leaving: map[*Place]time.Time{}, line: line{held: map[Client]int{}, waiting: map[Client][]*Place{}}}
}

// NewLasting is New for long work, which need not move. A holder gives way after its grace only to a client that holds less, and after longest to one that holds nothing.
func NewLasting(count int, grace, longest time.Duration) *Places {
	p := New(count, grace)
	p.longest = longest
	return p
}

// IsWanted reports whether a client that holds nothing is waiting.
func (p *Places) IsWanted() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	next := p.line.next()
	return next != nil && p.line.held[next.client] == 0
}

// Take waits in turn for a place, until ctx ends. Evict must not block, and must lead to a call of
// Leave. It is not called once Leave has returned.
func (p *Places) Take(ctx context.Context, evict func()) (*Place, error) {
	return p.TakeMany(ctx, 1, evict)
}

// TakeFor is Take on behalf of a client. All who name none count as one.
func (p *Places) TakeFor(ctx context.Context, client Client, evict func()) (*Place, error) {
	return p.take(ctx, p.newPlace(client, 1, evict))
}

// TakeAfter is TakeFor a client that has lately spent so long in line or in a place. Those who come once then go before any number who keep coming.
func (p *Places) TakeAfter(ctx context.Context, client Client, spent time.Duration, evict func()) (*Place, error) {
	h := p.newPlace(client, 1, evict)
	h.about = time.Now().Add(-spent)
	return p.take(ctx, h)
}

// TakeMany is Take for so many places at once, or for all that there are.
func (p *Places) TakeMany(ctx context.Context, count int, evict func()) (*Place, error) {
	return p.take(ctx, p.newPlace(nil, count, evict))
}

// TryTakeMany returns nil where TakeMany would wait.
func (p *Places) TryTakeMany(count int, evict func()) *Place {
	h := p.newPlace(nil, count, evict)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.line.next() != nil || p.free < h.count {
		return nil
	}
	p.enter(h)
	return h
}

func (p *Places) newPlace(client Client, count int, evict func()) *Place {
	return &Place{places: p, client: client, count: min(count, p.count), evict: evict, called: make(chan struct{}, 1), unread: progress}
}

func (p *Places) take(ctx context.Context, h *Place) (*Place, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.callNext()
	for p.line.join(h); ctx.Err() == nil; {
		var again <-chan time.Time
		if isNext := p.line.next() == h; isNext && p.free >= h.count {
			p.line.leave(h, true)
			p.enter(h)
			return h, nil
		} else if isNext {
			again = time.After(p.makeRoom(h))
		}
		p.mu.Unlock()
		select {
		case <-h.called:
		case <-again:
		case <-ctx.Done():
		}
		p.mu.Lock()
	}
	p.line.leave(h, false)
	return nil, ctx.Err()
}

func (p *Places) callNext() {
	if next := p.line.next(); next != nil {
		wait.Signal(next.called)
	}
}

func (p *Places) enter(h *Place) {
	h.taken, h.since, h.inLine = time.Now(), time.Now(), p.holders.PushBack(h)
	p.free -= h.count
	p.line.hold(h.client, h.count)
}

func (p *Places) dismiss(h *Place) {
	if h.inLine != nil {
		p.holders.Remove(h.inLine)
		p.line.hold(h.client, -h.count)
		h.inLine = nil
	}
}

// Moving does not keep a place for a client that has been about for so many graces, if another has come since.
const overstayed = 5

// timeLeft is how long a holder may stay though another waits.
func (p *Places) timeLeft(h, waiter *Place) time.Duration {
	switch {
	case p.line.outranks(waiter, h), waiter.client != h.client && waiter.about.Sub(h.about) > p.grace/2 && time.Since(h.about) > overstayed*p.grace:
		return p.grace - time.Since(h.taken)
	case p.longest == 0:
		return p.grace - time.Since(h.since)
	case p.line.held[waiter.client] == 0:
		return p.longest - time.Since(h.taken)
	}
	return p.grace
}

// makeRoom evicts as many as a waiter needs of those whose grace is over. It returns how long to wait before the next try.
func (p *Places) makeRoom(waiter *Place) (pause time.Duration) {
	lacking := waiter.count - p.free
	pause = p.grace
	for h, told := range p.leaving {
		if left := p.grace - time.Since(told); left > 0 {
			lacking, pause = lacking-h.count, min(pause, left)
		}
	}
	for at := p.holders.Front(); at != nil && lacking > 0; {
		h := at.Value.(*Place)
		at = at.Next()
		if left := p.timeLeft(h, waiter); left > 0 {
			pause = min(pause, left)
			continue
		}
		p.dismiss(h)
		p.leaving[h], lacking = time.Now(), lacking-h.count
		h.evict()
		p.callNext() // which may now be another
	}
	return pause
}
