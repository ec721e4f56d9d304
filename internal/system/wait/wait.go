// Package wait holds the ways to block that also end with a context.
package wait

import (
	"context"
	"time"
)

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		_, _ = Receive(ctx, time.After(d))
	}
	return ctx.Err() == nil
}

// Send reports whether the item was sent before ctx ended.
func Send[T any](ctx context.Context, to chan<- T, item T) bool {
	select {
	case to <- item:
		return true
	case <-ctx.Done():
		return false
	}
}

// Receive returns the channel's next item, or ctx's error.
func Receive[T any](ctx context.Context, from <-chan T) (item T, err error) {
	select {
	case item = <-from:
		return item, nil
	case <-ctx.Done():
		return item, ctx.Err()
	}
}

// Closed reports whether a channel that carries nothing has been closed. It never blocks.
func Closed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// Signal leaves a token in a channel, unless it is full. It never blocks.
func Signal(flag chan<- struct{}) {
	select {
	case flag <- struct{}{}:
	default:
	}
}
