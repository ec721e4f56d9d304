package consensus

import (
	"context"
	"sync"
)

// queue hands items to one consumer, all that have gathered at a time. Putting
// never blocks, so each producer bounds what it has outstanding.
type queue[T any] struct {
	ready chan struct{}

	mu     sync.Mutex
	items  []T
	closed bool
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

// put reports false once the queue is closed.
func (q *queue[T]) put(items ...T) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.closed && len(items) > 0 {
		q.items = append(q.items, items...)
		select {
		case q.ready <- struct{}{}:
		default:
		}
	}
	return !q.closed
}

func (q *queue[T]) take() []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = nil
	return items
}

// wait returns at least one item, or none once ctx ends.
func (q *queue[T]) wait(ctx context.Context) []T {
	for ctx.Err() == nil {
		if items := q.take(); len(items) > 0 {
			return items
		}
		select {
		case <-q.ready:
		case <-ctx.Done():
		}
	}
	return nil
}

// close returns what is left.
func (q *queue[T]) close() []T {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	return q.take()
}
