package entry

import "time"

// spreeRate is so many bytes of a spree's entries for each second of rest, times their number.
const spreeRate, spreeGap = 100_000, time.Minute

// Spree is one account's entries that follow each other closely. Each stores the whole repository again, and any commit can
// call for one, so from the second on they rest: for longer as they repeat, and as they grow. The zero value has none.
type Spree struct {
	entries, bytes int64
	ended          time.Time
}

// Note takes an attempt that has stored so many bytes.
func (s *Spree) Note(bytes int64, now time.Time) {
	if bytes == 0 {
		return
	}
	if now.Sub(s.ended) > spreeGap+4*s.rest() {
		*s = Spree{}
	}
	s.entries, s.bytes, s.ended = s.entries+1, s.bytes+bytes, now
}

// Rests reports whether the next entry must wait.
func (s *Spree) Rests(now time.Time) bool { return now.Sub(s.ended) < s.rest() }

func (s *Spree) rest() time.Duration {
	return time.Duration(min(float64(s.bytes)*float64(max(s.entries-1, 0))/spreeRate, longestRest.Seconds())) * time.Second
}
