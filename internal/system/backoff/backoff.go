// Package backoff computes pauses that double after each failure. It has no state, clock or
// randomness, unlike the usual libraries, so deterministic state machines can use it.
package backoff

import "time"

// Doubling is a series of pauses from First up to Most.
type Doubling struct{ First, Most time.Duration }

// Next returns the pause that follows last, which is 0 at the start of a series.
func (d Doubling) Next(last time.Duration) time.Duration { return min(max(2*last, d.First), d.Most) }

// After returns the pause that follows so many failures in a row: First for one or none.
func (d Doubling) After(failures int) time.Duration {
	doublings := max(failures-1, 0)
	if d.First > d.Most>>doublings {
		return d.Most
	}
	return d.First << doublings
}

// Jitter spreads a pause by up to a quarter either way. The caller draws random from [0, 1).
func Jitter(pause time.Duration, random float64) time.Duration {
	return time.Duration(float64(pause) * (0.75 + random/2))
}
