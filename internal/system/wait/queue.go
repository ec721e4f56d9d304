package wait

import (
	"context"
	"sync"
)

// Queue hands items to one consumer, all that have gathered at a time. Putting
// never blocks, so each producer bounds what it has outstanding.
type Queue[T any] struct {
	// Ready holds a token whenever there may be something to take.
	Ready chan struct{}

	mu     sync.Mutex
	items  []T
	closed bool
}

// NewQueue returns an empty queue.
func NewQueue[T any]() *Queue[T] { return &Queue[T]{Ready: make(chan struct{}, 1)} }

// Put reports false once the queue is closed.
func (q *Queue[T]) Put(items ...T) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.closed && len(items) > 0 {
		q.items = append(q.items, items...)
		Signal(q.Ready)
	}
	return !q.closed
}

// Take returns what has gathered, without blocking.
func (q *Queue[T]) Take() []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = nil
	return items
}

// Wait returns at least one item, or none once ctx ends.
func (q *Queue[T]) Wait(ctx context.Context) []T {
	for ctx.Err() == nil {
		if items := q.Take(); len(items) > 0 {
			return items
		}
		_, _ = Receive(ctx, q.Ready)
	}
	return nil
}

// Close refuses further items, and returns what is left.
func (q *Queue[T]) Close() []T {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	return q.Take()
}
