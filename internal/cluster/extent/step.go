package extent

import (
	"cmp"
	"sync/atomic"
	"time"
)

const leastStep, firstStep = 256 << 10, 1 << 20

// step is how much of a file to ask for at once. On a full link that is less, so that a read ends in time, and the
// next can go to a store with more to spare. The zero value is ready, and safe for concurrent use.
type step struct{ learnt atomic.Uint32 }

func (s *step) bytes() uint32 { return cmp.Or(s.learnt.Load(), firstStep) }

// note takes how long a read of so many bytes took.
func (s *step) note(bytes uint32, took time.Duration) {
	switch {
	case took > bulkPatience && bytes > leastStep:
		s.learnt.Store(max(uint32(float64(bytes)*bulkPatience.Seconds()/took.Seconds()/2), leastStep))
	case took < bulkPatience/2 && bytes >= s.bytes():
		s.learnt.Store(min(2*bytes, ReadSize))
	}
}
