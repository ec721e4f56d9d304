// Package pace waits in ways that a context can cut short.
package pace

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const pollEvery = 100 * time.Millisecond

// Sleep waits for d. It returns the context's cause if that ends first.
func Sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return context.Cause(ctx)
}

// Until waits for a moment, as Sleep does.
func Until(ctx context.Context, moment time.Time) error { return Sleep(ctx, time.Until(moment)) }

// ErrGaveUp is wrapped by the error of a Retry that ran out of time.
var ErrGaveUp = errors.New("gave up")

// Retry calls try until it succeeds, for at most limit.
func Retry(ctx context.Context, limit time.Duration, try func() error) error {
	for deadline := time.Now().Add(limit); ; {
		err := try()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w after %v: %w", ErrGaveUp, limit, err)
		}
		if err := Sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
}
