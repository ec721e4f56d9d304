package narrow

import (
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
	seqOf := func(item T) model.Seq {
		seq, _ := e.measure(item)
		return seq
	}
	mergeSort(e.items, make([]T, len(e.items)/2), seqOf)
	e.items, e.used = slices.CompactFunc(e.items, func(a, b T) bool { return seqOf(a) == seqOf(b) }), 0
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

// mergeSort takes one look at each item of a run that is in order already, as those of a page are. Spare has room for half of them.
func mergeSort[T any](items, spare []T, seqOf func(T) model.Seq) {
	half := len(items) / 2
	if half == 0 {
		return
	}
	mergeSort(items[:half], spare, seqOf)
	mergeSort(items[half:], spare, seqOf)
	if seqOf(items[half-1]) <= seqOf(items[half]) {
		return
	}
	left, right := spare[:copy(spare, items[:half])], items[half:]
	for i := 0; len(left) > 0; i++ {
		if len(right) > 0 && seqOf(right[0]) < seqOf(left[0]) {
			items[i], right = right[0], right[1:]
		} else {
			items[i], left = left[0], left[1:]
		}
	}
}
