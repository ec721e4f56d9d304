package probe

import "time"

// starvedFor is how long after a long stall the connections' queues, and the peers' reports, still show it.
const starvedFor = time.Second

// stalls estimates what a probe loses each time that it waits for a core, from a turn that is due at every coreInterval.
type stalls struct {
	woke   time.Time
	fading time.Duration
	// A stall beyond coreInterval lets events pile up, so that a probe waits behind them for many turns.
	excess  time.Duration
	starved time.Time
}

func (s *stalls) noteTurn(now time.Time) {
	late := s.late(now)
	if late-coreInterval >= s.recentExcess(now) {
		s.excess, s.starved = late-coreInterval, now
	}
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
