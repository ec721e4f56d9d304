package probe

import (
	"math"
	"time"
)

// starvedFor is how long after a long stall the connections' queues, and the peers' reports, still show it.
const starvedFor = time.Second

// lostMemory is about how long the time that a process has lost counts.
const lostMemory = 500 * time.Millisecond

// stalls estimates what a probe loses each time that it waits for a core, from a turn that is due at every coreInterval.
type stalls struct {
	woke   time.Time
	fading time.Duration
	// A stall beyond coreInterval lets events pile up, so that a probe waits behind them for many turns.
	excess  time.Duration
	starved time.Time
	lost    time.Duration
}

func (s *stalls) noteTurn(now time.Time) {
	late := s.late(now)
	if late-coreInterval >= s.recentExcess(now) {
		s.excess, s.starved = late-coreInterval, now
	}
	s.lost = time.Duration(float64(s.lost)*math.Exp(-now.Sub(s.woke).Seconds()/lostMemory.Seconds())) + min(max(late, 0), lostMemory)
	s.woke, s.fading = now, max(s.fading, late)*4/5
}

func (s *stalls) read(now time.Time) time.Duration {
	return max(s.fading, s.late(now)) + 2*max(s.recentExcess(now), s.late(now)-coreInterval)
}

func (s *stalls) late(now time.Time) time.Duration { return now.Sub(s.woke) - coreInterval }

func (s *stalls) recentExcess(now time.Time) time.Duration {
	if now.Sub(s.starved) > starvedFor {
		return 0
	}
	return s.excess
}
