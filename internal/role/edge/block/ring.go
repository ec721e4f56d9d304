package block

import (
	"sort"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Ring holds the newest blocks, each of which starts where the one before it
// ends. It is safe for concurrent use.
type Ring struct {
	capacity int64

	mu     sync.RWMutex
	blocks []*Block
	span   Span
	grown  chan struct{}
	// The blocks above needed are kept beyond the capacity, within spare more bytes.
	needed model.Seq
	spare  int64
}

// Span describes a ring: it holds the events above After, up to Last.
type Span struct {
	After, Last model.Seq
	Time        time.Duration // log time of the newest event; 0 before the first
	Appended    int64         // bytes of the whole feed, ever
	Size        int64         // of the blocks held
}

// NewRing returns an empty ring for the events above after.
func NewRing(after model.Seq, capacity int64) *Ring {
	return &Ring{capacity: capacity, span: Span{After: after, Last: after}, grown: make(chan struct{})}
}

// Span returns the ring's present extent.
func (r *Ring) Span() Span {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.span
}

// Keep lets the ring grow by up to spare bytes, rather than drop an event above after.
func (r *Ring) Keep(after model.Seq, spare int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.needed, r.spare = after, spare
}

// Append adds a block that continues the ring, and drops the oldest ones to
// make room. It ignores a repeat, and reports false for a block that would leave a gap.
func (r *Ring) Append(b *Block) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b.After > r.span.Last || b.Last <= r.span.Last {
		return b.After <= r.span.Last
	}
	r.blocks, r.span.Size = append(r.blocks, b), r.span.Size+b.Size()
	r.span.Last, r.span.Appended = b.Last, r.span.Appended+int64(len(b.Data)+b.Omitted)
	if n := len(b.Events); n > 0 {
		r.span.Time = b.Events[n-1].Time
	}
	for len(r.blocks) > 1 && r.span.Size > r.capacity && (r.blocks[0].Last <= r.needed || r.span.Size > r.capacity+r.spare) {
		r.span.Size, r.span.After = r.span.Size-r.blocks[0].Size(), r.blocks[0].Last
		r.blocks[0], r.blocks = nil, r.blocks[1:]
	}
	close(r.grown)
	r.grown = make(chan struct{})
	return true
}

// Scan visits the blocks with events above after, in order, until visit returns
// false. It visits none if the ring starts later, which the span shows. If there
// are none yet, it returns a channel that is closed when the ring next grows.
func (r *Ring) Scan(after model.Seq, visit func(*Block) bool) (Span, <-chan struct{}) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if after >= r.span.Last {
		return r.span, r.grown
	}
	if after >= r.span.After {
		i := sort.Search(len(r.blocks), func(i int) bool { return r.blocks[i].Last > after })
		for i < len(r.blocks) && visit(r.blocks[i]) {
			i++
		}
	}
	return r.span, nil
}
