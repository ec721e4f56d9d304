package narrow

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"driftwood.example/driftwood/internal/cluster/model"
)

// earliest collects items in any order, and keeps those of the lowest seqs that fit its room, one for each. It is safe for concurrent use.
type earliest[T any] struct {
	room    int64
	measure func(T) (seq model.Seq, size int64)
	// last only falls. Nothing up to it has been dropped.
	last atomic.Int64

	mu    sync.Mutex
	items []T
	used  int64
}

func newEarliest[T any](last model.Seq, room int64, measure func(T) (model.Seq, int64)) *earliest[T] {
	e := &earliest[T]{room: room, measure: measure}
	e.last.Store(last)
	return e
}

func (e *earliest[T]) add(items []T) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, item := range items {
		if seq, size := e.measure(item); seq <= e.last.Load() {
			e.items, e.used = append(e.items, item), e.used+size
		}
	}
	if e.used > 2*e.room {
		e.trim()
	}
}

// trim sorts the items, and keeps at least one. Call it last of all.
func (e *earliest[T]) trim() (kept []T, last model.Seq) {
	compare := func(a, b T) int {
		seqA, _ := e.measure(a)
		seqB, _ := e.measure(b)
		return cmp.Compare(seqA, seqB)
	}
	slices.SortFunc(e.items, compare)
	e.items, e.used = slices.CompactFunc(e.items, func(a, b T) bool { return compare(a, b) == 0 }), 0
	for i, item := range e.items {
		seq, size := e.measure(item)
		if e.used += size; e.used >= e.room && i+1 < len(e.items) {
			e.items = slices.Delete(e.items, i+1, len(e.items))
			e.last.Store(seq)
			break
		}
	}
	return e.items, e.last.Load()
}
