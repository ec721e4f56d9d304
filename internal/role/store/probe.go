package store

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// defaultFailAfter keeps a disk that is only slow from losing its copies.
	defaultFailAfter = 30 * time.Second
	probesToFail     = 6
)

// Failing reports whether the disk has refused writes, or hung, for Config.FailAfter.
func (s *Store) Failing() bool { return s.Troubled() > s.FailAfter }

// Troubled is for how long the disk has not passed its probe.
func (s *Store) Troubled() time.Duration {
	if since := s.troubled.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// probeDisk does not depend on writers, since they leave a bad store alone.
func (s *Store) probeDisk(ctx context.Context) {
	for wait.Sleep(ctx, s.FailAfter/probesToFail) {
		first := s.troubled.CompareAndSwap(nil, new(time.Now()))
		if err := s.disk.Probe(); err == nil {
			s.troubled.Store(nil)
		} else if first {
			s.Log.Error("the store's disk fails; if that lasts, its copies are made again elsewhere", "error", err)
		}
	}
}
