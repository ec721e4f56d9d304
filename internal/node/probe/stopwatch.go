package probe

import (
	"sync"
	"time"
)

// stopwatch times one probe after another. It is safe for concurrent use.
type stopwatch struct {
	mu    sync.Mutex
	began time.Time // zero between probes
	took  time.Duration
}

func (s *stopwatch) start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.began = time.Now()
}

// stop ends a probe with its result, or with 0 for none.
func (s *stopwatch) stop(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.began, s.took = time.Time{}, took
}

// read returns the last result, or the age of the probe under way if that is more. So one that hangs shows at once.
func (s *stopwatch) read() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.began.IsZero() {
		return s.took
	}
	return max(s.took, time.Since(s.began))
}
