package model

import "time"

// MaxSkew is well within the five minutes by which a rev may lie ahead.
const MaxSkew = time.Minute

// SeqEpoch is the start of 2026, in Unix microseconds.
const SeqEpoch = 1_767_225_600_000_000

// SeqAt is the highest seq that a relay may have reached by a time. It rises faster than any feed.
func SeqAt(t time.Time) Seq { return max(0, t.UnixMicro()-SeqEpoch) }

// ClocksAgree reports whether two times that were read together can both be right.
func ClocksAgree(a, b time.Time) bool { return a.Round(0).Sub(b.Round(0)).Abs() <= MaxSkew }

// Reading is a time that runs on by this process's monotonic clock, so that no leap of the wall clock moves it.
// The zero value is none.
type Reading struct{ time, at time.Time }

// Read takes what some clock showed at a moment that time.Now gave.
func Read(shown, at time.Time) Reading { return Reading{shown.Round(0), at} }

// On is the time at another moment that time.Now gave.
func (r Reading) On(now time.Time) time.Time { return r.time.Add(now.Sub(r.at)) }

// IsZero reports whether there is no reading.
func (r Reading) IsZero() bool { return r.time.IsZero() }

// ClockRecord is what the log keeps of the time.
type ClockRecord struct {
	Micros int64 // the last that was proved
	// Wrong is only decoded, from the logs of Version5.
	Wrong []struct {
		Node  NodeID
		Ahead time.Duration
	} `cbor:",omitempty"`
}
