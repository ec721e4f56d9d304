package stream

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/backoff"
)

const (
	firstWait = 40 * time.Millisecond
	// usefulWait is the longest wait after a connection that brought events.
	usefulWait  = 300 * time.Millisecond
	longestWait = 45 * time.Second
	// steadyAfter is how long a connection lasts before earlier failures are forgotten.
	steadyAfter = 10 * time.Second
	// evictedWait doubles with each eviction, until a connection has lasted forgivenAfter.
	evictedWait, forgivenAfter = time.Second, 5 * time.Minute
	// deadAfter is the wait that a host reaches after about 30 s of failures.
	deadAfter = 10 * time.Second
	// importedFor is how long after its import a host's first dial is in no hurry.
	importedFor = time.Minute
)

// Prospect is how likely a host is to answer its next dial.
type Prospect int

const (
	Trusted  Prospect = iota // it has not failed, or has only just
	Imported                 // it comes from a list, and has yet to be dialled
	Failing                  // it worked a moment ago
	Lapsed                   // it worked once
	Dead                     // it has never worked
	Prospects
)

// IsBleak reports a host that has not worked lately.
func (p Prospect) IsBleak() bool { return p == Lapsed || p == Dead }

// Backoff spaces the attempts to reach a host. The zero value is ready to use.
type Backoff struct {
	wait     time.Duration
	imported bool
	// A host works when it gives events or holds a connection.
	workedEver, workedLately bool
}

// NewBackoff starts from what the sequencer knows of a host.
func NewBackoff(h model.Host, now time.Time) Backoff {
	if h.Dormant {
		return Backoff{wait: firstWait, workedEver: h.Position.Cursor > 0}
	}
	return Backoff{
		imported:   h.Position.Cursor == model.Live && now.Sub(h.Added) < importedFor,
		workedEver: h.Position.Cursor > 0 || h.Load > 0, workedLately: h.Load > 0,
	}
}

// Forgive makes the next dial a trusted one.
func (b *Backoff) Forgive() { b.wait, b.imported = 0, false }

// Replaced says that a connection was ended by the relay, and not for any failure.
func (b *Backoff) Replaced() { *b = Backoff{workedEver: true, workedLately: true} }

// Worked reports whether the host has ever given events or held a connection.
func (b *Backoff) Worked() bool { return b.workedEver }

// Attempt is how one connection went.
type Attempt struct {
	Lasted     time.Duration // 0 if it never opened
	Advanced   bool          // the position changed
	Evicted    bool          // it was ended for holding too much memory
	RetryAfter time.Duration // what the host asked for
}

// Next returns the wait before the next attempt. Jitter is a random number in [0, 1).
func (b *Backoff) Next(last Attempt, jitter float64) time.Duration {
	b.wait = min(max(b.wait*3/2, firstWait), longestWait)
	if last.Advanced || last.Lasted >= steadyAfter {
		b.workedEver, b.workedLately = true, true
	}
	switch {
	case last.Evicted && last.Lasted < forgivenAfter: // such hosts thin out until those that are connected fit
		b.wait = min(max(b.wait*4/3, evictedWait), longestWait)
	case last.Lasted >= steadyAfter:
		b.wait = firstWait
	case last.Advanced:
		b.wait = min(b.wait, usefulWait)
	}
	return max(last.RetryAfter, backoff.Jitter(b.wait, jitter))
}

// Prospect judges the host by its attempts so far.
func (b *Backoff) Prospect() Prospect {
	switch {
	case b.wait == 0 && b.imported:
		return Imported
	case b.wait == 0, b.workedLately && b.wait <= usefulWait:
		return Trusted
	case b.workedLately && b.wait <= deadAfter:
		return Failing
	case b.workedEver:
		return Lapsed
	}
	return Dead
}
