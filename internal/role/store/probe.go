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
func (s *Store) Failing() bool {
	since := s.troubled.Load()
	return since != nil && time.Since(*since) > s.FailAfter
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
