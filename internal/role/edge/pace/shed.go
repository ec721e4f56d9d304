package pace

import "time"

const (
	// An overload must last this long, so that a hiccup moves nobody, and the other edges hear of it first.
	shedNotice = 500 * time.Millisecond
	// moveTime is how long those who are closed take to land elsewhere.
	moveTime = time.Second
	// They may know no other edge, so the waits between attempts grow.
	minShedGap, maxShedGap = time.Second, 5 * time.Minute
)

// Shedder decides when an overloaded edge sends consumers elsewhere.
type Shedder struct {
	announced time.Time // zero unless it is about to
	shedAt    time.Time
	gap       time.Duration
}

// Surplus returns how many consumers to close now. Overloaded means that most of them
// are falling behind, and share is an even part of the cluster's, or 0 if unknown.
func (s *Shedder) Surplus(now time.Time, overloaded bool, consumers, share int) int {
	since := now.Sub(s.shedAt)
	if !overloaded || share == 0 || consumers <= share || since < s.gap-shedNotice {
		s.announced = time.Time{}
		return 0
	}
	if s.announced.IsZero() {
		s.announced = now
	}
	if now.Sub(s.announced) < shedNotice {
		return 0
	}
	if since > 2*s.gap+10*minShedGap { // the last time worked
		s.gap = 0
	}
	s.announced, s.shedAt, s.gap = time.Time{}, now, min(max(2*s.gap, minShedGap), maxShedGap)
	return consumers - share
}

// Shedding reports that consumers are about to be closed, or are on their way elsewhere.
func (s *Shedder) Shedding(now time.Time) bool {
	return !s.announced.IsZero() || now.Sub(s.shedAt) < moveTime
}

const (
	// maxRefusal outlasts the notice, so that it meets those who are shed.
	maxRefusal  = 2 * shedNotice
	refusalRest = 3 * time.Second
)

// Door bounds how long an edge turns consumers away for the sake of an even spread:
// some know no other edge, and slow readers elsewhere can make that one shed at will.
type Door struct{ closed time.Time }

// Refuses reports whether a consumer beyond the edge's share may be turned away now.
func (d *Door) Refuses(now time.Time) bool {
	if now.Sub(d.closed) >= maxRefusal+refusalRest {
		d.closed = now
	}
	return now.Sub(d.closed) < maxRefusal
}
