package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/wait"
)

// allowance is bytes that are taken first come, first served, and given back.
type allowance interface {
	Acquire(context.Context, int64) error
	Release(int64)
}

// lateWindow is an allowance whose size follows a stream.Window. It is safe for concurrent use.
type lateWindow struct {
	most    int64
	room    *semaphore.Weighted
	waiting atomic.Int64 // hosts
	waited  atomic.Bool  // since the last step

	mu sync.Mutex
	// The window shrinks by keeping back what is released, until nothing is owed.
	kept, owed int64
	quickest   time.Duration
	writes     wait.Stopwatch
}

func newLateWindow(most int64) *lateWindow {
	w := &lateWindow{most: most, room: semaphore.NewWeighted(most)}
	first := stream.NewWindow(most)
	w.resize(first.Size())
	return w
}

// Acquire waits for room. An event that is larger than the window waits until that has grown.
func (w *lateWindow) Acquire(ctx context.Context, bytes int64) error {
	if w.room.TryAcquire(bytes) {
		return nil
	}
	w.waited.Store(true)
	w.waiting.Add(1)
	defer w.waiting.Add(-1)
	return w.room.Acquire(ctx, bytes)
}

func (w *lateWindow) Release(bytes int64) {
	w.mu.Lock()
	paid := min(bytes, w.owed)
	w.kept, w.owed = w.kept+paid, w.owed-paid
	w.mu.Unlock()
	w.room.Release(bytes - paid)
}

func (w *lateWindow) resize(size int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.owed = w.most - size - w.kept
	switch {
	case w.owed < 0:
		w.room.Release(-w.owed)
		w.kept, w.owed = w.kept+w.owed, 0
	case w.room.TryAcquire(w.owed):
		w.kept, w.owed = w.kept+w.owed, 0
	}
}

// stored ends the oldest write. One with no payload says nothing of the stores.
func (w *lateWindow) stored(payload bool) {
	took := w.writes.Stop()
	w.mu.Lock()
	defer w.mu.Unlock()
	if payload && (w.quickest == 0 || took < w.quickest) {
		w.quickest = took
	}
}

func (s *session) fitWindow(ctx context.Context) error {
	w := s.budget.late
	window := stream.NewWindow(w.most)
	for wait.Sleep(ctx, stream.WindowInterval) {
		waits := stream.Waits{Storing: w.writes.Read(stream.WindowInterval), Feed: s.config.FeedLag(), Full: w.waited.Swap(false) || w.waiting.Load() > 0}
		w.mu.Lock()
		waits.Stored, w.quickest = w.quickest, 0
		w.mu.Unlock()
		window.Step(waits)
		w.resize(window.Size())
		s.metrics.window.Set(float64(window.Size()))
	}
	return ctx.Err()
}
