// Package budget decides how often the directory may be asked (journal/directory-budget.md).
//
// It does no I/O and reads no clock. Nothing here is safe for concurrent use.
package budget

import (
	"math"
	"time"
)

// Rate is a number of requests a second. A refusal halves it, and it then recovers: slowly near the rate
// that was refused, where it is likely to be refused again, and ever faster beyond.
type Rate struct {
	// Most may be infinite.
	Most, Least float64
	// Recovery is how long it takes to double again. Each time that it is refused as it recovers, that doubles, up to Longest.
	Recovery, Longest time.Duration

	// Echo is for how long after it has been halved a refusal is taken for one of the rate before.
	Echo time.Duration

	halved   float64
	recovery time.Duration
	refused  time.Time
}

// At returns the rate at a moment.
func (r *Rate) At(now time.Time) float64 {
	if r.refused.IsZero() {
		return r.Most
	}
	recovered := float64(now.Sub(r.refused)) / float64(r.recovery)
	return min(r.halved*math.Exp2(recovered*recovered), r.Most)
}

// Refused takes a 429, which came while so many requests a second were being made. It reports whether that has halved the rate.
func (r *Rate) Refused(made float64, now time.Time) bool {
	since := now.Sub(r.refused)
	if since < r.Echo {
		return false
	}
	r.halved = max(min(r.At(now), made)/2, min(r.Least, r.Most))
	switch {
	case since > 3*r.recovery:
		r.recovery = r.Recovery
	case since > r.recovery/2:
		r.recovery = max(min(2*r.recovery, r.Longest), r.Recovery)
	}
	r.refused = now
	return true
}

// Impose takes a 429 that came while the rate was not kept to. Keeping to it then stands for halving it.
func (r *Rate) Impose(now time.Time) { r.halved, r.recovery, r.refused = r.Most, r.Recovery, now }
