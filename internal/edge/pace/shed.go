package pace

import "time"

const (
	// An overload must last this long, so that a hiccup moves nobody.
	firstShed = 300 * time.Millisecond
	// Those who are closed may know no other edge, so the waits between attempts grow.
	minShedGap, maxShedGap = time.Second, 5 * time.Minute
)

// Shedder decides when an overloaded edge sends consumers elsewhere. It never
// refuses one, so a consumer that knows only this edge loses just a reconnect.
type Shedder struct {
	overloadedAt time.Time // zero while it is not
	shedAt       time.Time
	gap          time.Duration
}

// Surplus returns how many consumers to close now. Overloaded means that most of them
// are falling behind, and share is an even part of the cluster's, or 0 if unknown.
func (s *Shedder) Surplus(now time.Time, overloaded bool, consumers, share int) int {
	if !overloaded || share == 0 || consumers <= share {
		s.overloadedAt = time.Time{}
		return 0
	}
	if s.overloadedAt.IsZero() {
		s.overloadedAt = now
	}
	since := now.Sub(s.shedAt)
	if now.Sub(s.overloadedAt) < firstShed || since < s.gap {
		return 0
	}
	if since > 2*s.gap+10*minShedGap { // the last time worked
		s.gap = 0
	}
	s.shedAt, s.gap = now, min(max(2*s.gap, minShedGap), maxShedGap)
	return consumers - share
}
