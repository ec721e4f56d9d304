package pace

import "time"

// An overload must last this long, so that a hiccup moves nobody.
const shedNotice = 500 * time.Millisecond

// Shedder decides when an overloaded edge sends a consumer elsewhere. It sends one at a time, so that
// they do not swamp the next edge, and none that came during the overload, which may know no other.
type Shedder struct {
	began time.Time // zero unless overloaded
}

// Observe reports whether to close one consumer now, which must have connected before a time. Overloaded
// means that most are falling behind, and share is an even part of the cluster's, or 0 if unknown.
func (s *Shedder) Observe(now time.Time, overloaded bool, consumers, share int) (shed bool, before time.Time) {
	if !overloaded {
		s.began = time.Time{}
	} else if s.began.IsZero() {
		s.began = now
	}
	return overloaded && share > 0 && consumers > share && now.Sub(s.began) >= shedNotice, s.began
}
