package wait

import (
	"sync"
	"time"
)

// Stopwatch times jobs that end in the order in which they began. It is safe for concurrent use.
type Stopwatch struct {
	mu    sync.Mutex
	began []time.Time
	ended time.Time
	took  time.Duration
}

// Start begins a job.
func (s *Stopwatch) Start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.began = append(s.began, time.Now())
}

// Stop ends the oldest job, and returns how long it took.
func (s *Stopwatch) Stop() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = time.Now()
	s.took, s.began = s.ended.Sub(s.began[0]), s.began[1:]
	return s.took
}

// Reset forgets every job.
func (s *Stopwatch) Reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.began, s.took = nil, 0
}

// Read returns the age of the oldest job, or the time that the last one took if that is more and it
// ended within recent. So a job that hangs shows at once. With neither, it returns 0.
func (s *Stopwatch) Read(recent time.Duration) (wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.ended) < recent {
		wait = s.took
	}
	if len(s.began) > 0 {
		wait = max(wait, time.Since(s.began[0]))
	}
	return wait
}
