package block

import (
	"sort"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/model"
)

// Ring holds the newest blocks, each of which starts where the one before it
// ends. It is safe for concurrent use.
type Ring struct {
	capacity int64

	mu     sync.RWMutex
	blocks []*Block
	size   int64
	span   Span
	grown  chan struct{}
}

// Span describes a ring: it holds the events above After, up to Last.
type Span struct {
	After, Last model.Seq
	Time        time.Duration // log time of the newest event; 0 before the first
	Appended    int64         // bytes of the whole feed, ever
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

// Append adds a block that continues the ring, and drops the oldest ones to
// make room. It reports false, and does nothing, for any other block.
func (r *Ring) Append(b *Block) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b.After > r.span.Last || b.Last <= r.span.Last {
		return false
	}
	r.blocks, r.size = append(r.blocks, b), r.size+b.Size()
	r.span.Last, r.span.Appended = b.Last, r.span.Appended+int64(len(b.Data)+b.Omitted)
	if n := len(b.Events); n > 0 {
		r.span.Time = b.Events[n-1].Time
	}
	for r.size > r.capacity && len(r.blocks) > 1 {
		r.size, r.span.After = r.size-r.blocks[0].Size(), r.blocks[0].Last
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
