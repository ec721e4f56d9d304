package pace

import "time"

// An overload must last shedNotice, so that a hiccup moves nobody, and is over after shedCalm.
const shedNotice, shedCalm = 300 * time.Millisecond, 10 * time.Second

// Shedder decides when an overloaded edge sends consumers elsewhere.
// One must have stayed for half of the overload, so one that knows no other edge is closed ever more seldom.
type Shedder struct {
	began, calm, last time.Time // of the overload; when there was last none, and last one
}

// Observe reports whether to close some consumers now, which must have connected before a time.
// Weight is that of the edge's consumers, and share an even part of the cluster's, or 0 if unknown.
func (s *Shedder) Observe(now time.Time, overloaded bool, weight, share int) (shed bool, before time.Time) {
	if !overloaded {
		s.calm = now
		return false, now
	}
	if now.Sub(s.last) > shedCalm {
		s.began = now
	}
	s.last = now
	return share > 0 && 10*weight > 11*share && min(now.Sub(s.calm), now.Sub(s.began)) >= shedNotice, s.began.Add(now.Sub(s.began) / 2)
}
