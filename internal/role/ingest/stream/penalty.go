package stream

import (
	"time"

	"driftwood.example/driftwood/internal/system/backoff"
)

const forgivenAfter = 5 * time.Minute

var penalties = backoff.Doubling{First: time.Second, Most: 128 * time.Second}

// Penalty spaces the returns of a host that is disconnected for holding too much.
// It doubles, so that such hosts thin out until those that are connected fit.
type Penalty struct {
	wait time.Duration
	last time.Time
}

// Next returns the wait after a disconnection. Jitter is a random number in [0, 1).
func (p *Penalty) Next(now time.Time, jitter float64) time.Duration {
	if now.Sub(p.last) > forgivenAfter {
		p.wait = 0
	}
	p.wait, p.last = penalties.Next(p.wait), now
	return backoff.Jitter(p.wait, jitter)
}
