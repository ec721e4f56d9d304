// Package holding bounds the bytes that stay in memory for as long as a host pleases:
// frames that are still arriving, and events that wait for the directory.
//
// There are two rules. The less is free, the less a host may hold, so small
// requests pass while large ones wait. And when the pool is short, the largest
// holders are told to let go of everything. In both, a host that has proved
// itself since it was last told so comes before one that has not.
package holding

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// sweepInterval is longer than a healthy host takes to send a frame or to have it looked up.
	sweepInterval = 50 * time.Millisecond
	// A proven holder leaves free so many times what it holds, up to an eighth of the pool. Others leave a quarter.
	headroom = 8
	// unprovenWeight is how many times the bytes of an unproven holder count in a sweep.
	unprovenWeight = 16
)

// Pool is safe for concurrent use.
type Pool struct {
	size  int64
	used  atomic.Int64
	takes atomic.Int64
	short chan struct{}
	swept atomic.Pointer[chan struct{}] // closed after the next sweep
}

// NewPool returns a pool, whose size must be four times the largest frame or more.
func NewPool(size int64) *Pool {
	p := &Pool{size: size, short: make(chan struct{}, 1)}
	p.swept.Store(new(make(chan struct{})))
	return p
}

// Used is the number of bytes held.
func (p *Pool) Used() int64 { return p.used.Load() }

// Holder is one host's part of a pool.
type Holder struct {
	pool     *Pool
	evict    func()
	bytes    atomic.Int64
	least    atomic.Int64 // held at any moment since the last sweep
	lastTake atomic.Int64
	proven   atomic.Bool
}

// NewHolder returns a holder. Evict must not block, and must lead to the release of all that it holds.
func (p *Pool) NewHolder(evict func()) *Holder { return &Holder{pool: p, evict: evict} }

// Prove records that the host has brought an event to a good end.
func (h *Holder) Prove() {
	if !h.proven.Load() {
		h.proven.Store(true)
	}
}

// Add records bytes that are in memory already or, if negative, gives them back.
func (h *Holder) Add(bytes int64) {
	held, used := h.bytes.Add(bytes), h.pool.used.Add(bytes)
	if held < h.least.Load() {
		h.least.Store(held)
	}
	if bytes > 0 && used > h.pool.size/4*3 {
		wait.Signal(h.pool.short)
	}
}

// TryTake adds bytes if there is room.
func (h *Holder) TryTake(bytes int64) bool {
	p, want := h.pool, h.bytes.Load()+bytes
	spare := p.size / 4
	if h.proven.Load() {
		spare = min(headroom*want, p.size/8)
	}
	if p.size-p.used.Load() < bytes+spare {
		return false
	}
	h.Add(bytes)
	h.lastTake.Store(p.takes.Add(1))
	return true
}

// Take waits until TryTake succeeds, or ctx ends.
func (h *Holder) Take(ctx context.Context, bytes int64) error {
	for swept := h.pool.swept.Load(); !h.TryTake(bytes); swept = h.pool.swept.Load() {
		wait.Signal(h.pool.short)
		if _, err := wait.Receive(ctx, *swept); err != nil {
			return err
		}
	}
	return nil
}

// Run sweeps the holders whenever the pool is short, until ctx ends.
func (p *Pool) Run(ctx context.Context, holders func() []*Holder) error {
	for {
		if _, err := wait.Receive(ctx, p.short); err != nil {
			return err
		}
		watched := holders()
		for _, h := range watched {
			h.least.Store(h.bytes.Load())
		}
		if !wait.Sleep(ctx, sweepInterval) {
			return ctx.Err()
		}
		p.sweep(watched)
		close(*p.swept.Swap(new(make(chan struct{}))))
	}
}

// sweep evicts until lasting holdings fill half of the pool at most. Among equals
// the one that grew last goes first, so that the others finish their frames.
func (p *Pool) sweep(holders []*Holder) {
	type holding struct {
		*Holder
		bytes, weight, take int64
	}
	var lasting []holding
	excess := -p.size / 2
	for _, h := range holders {
		if bytes := min(h.least.Load(), h.bytes.Load()); bytes > 0 {
			weight := bytes
			if !h.proven.Load() {
				weight *= unprovenWeight
			}
			lasting, excess = append(lasting, holding{h, bytes, weight, h.lastTake.Load()}), excess+bytes
		}
	}
	slices.SortFunc(lasting, func(a, b holding) int { return cmp.Or(cmp.Compare(b.weight, a.weight), cmp.Compare(b.take, a.take)) })
	for ; excess > 0; lasting = lasting[1:] {
		lasting[0].proven.Store(false)
		lasting[0].evict()
		excess -= lasting[0].bytes
	}
}
