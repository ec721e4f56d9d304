package stream

import "time"

const (
	firstWait = 40 * time.Millisecond
	// usefulWait is the longest wait after a connection that brought events.
	usefulWait  = 300 * time.Millisecond
	longestWait = 45 * time.Second
	// steadyAfter is how long a connection lasts before earlier failures are forgotten.
	steadyAfter = 10 * time.Second
	// deadAfter is the wait that a host reaches after about 30 s of failures.
	deadAfter = 10 * time.Second
)

// Backoff spaces the attempts to reach a host. The zero value is ready to use.
type Backoff struct {
	wait time.Duration
	// Worked is set once the host has given events or held a connection.
	Worked bool
}

// Attempt is how one connection went.
type Attempt struct {
	Lasted     time.Duration // 0 if it never opened
	Advanced   bool          // the cursor rose
	RetryAfter time.Duration // what the host asked for
}

// Next returns the wait before the next attempt. Jitter is a random number in [0, 1).
func (b *Backoff) Next(last Attempt, jitter float64) time.Duration {
	b.wait = min(max(b.wait*3/2, firstWait), longestWait)
	b.Worked = b.Worked || last.Advanced || last.Lasted >= steadyAfter
	switch {
	case last.Lasted >= steadyAfter:
		b.wait = firstWait
	case last.Advanced:
		b.wait = min(b.wait, usefulWait)
	}
	return max(last.RetryAfter, time.Duration(float64(b.wait)*(0.75+jitter/2)))
}

// Failing reports whether the host has failed several times running.
func (b *Backoff) Failing() bool { return b.wait > usefulWait }

// Dead reports whether a host that has just failed never worked, or has not for a while.
func (b *Backoff) Dead() bool { return !b.Worked || b.wait > deadAfter }
