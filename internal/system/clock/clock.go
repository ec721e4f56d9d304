// Package clock gives the wall clock without its leaps, for times that can never be taken back.
package clock

import (
	"sync"
	"time"
)

// A clock that reads less than unset has not been set since its machine started.
var unset = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// steady runs on monotonic time, and believes a leap of the wall clock once that has
// lasted as long as it is large. So a fault misleads it by no more than the fault's length.
type steady struct {
	origin time.Time     // the believed time at monotonic 0
	agreed time.Duration // when the wall clock last agreed with it
}

func (s *steady) read(wall time.Time, monotonic time.Duration) time.Time {
	believed := s.origin.Add(monotonic)
	if believed.Before(unset) || wall.Sub(believed).Abs() <= max(monotonic-s.agreed, time.Second) {
		s.origin, s.agreed = wall.Add(-monotonic), monotonic
		return wall
	}
	return believed
}

var (
	started = time.Now()
	mu      sync.Mutex
	process steady
)

// Now is the time that this process believes. It has no monotonic reading.
func Now() time.Time {
	mu.Lock()
	defer mu.Unlock()
	now := time.Now()
	return process.read(now.Round(0), now.Sub(started))
}
