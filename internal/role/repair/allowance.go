package repair

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
)

// A crowd that has moved in can need more calls than its host allows. Its checks leave a part of the limit to
// all others, and hold no job while they wait for the next window.

// reservedPart of a limit is kept from arrivals. At the reference host that is more than their calls in flight.
const reservedPart = 8

var errRationed = errors.New("many accounts have moved to the host, and their checks wait for its rate limit")

// noteAllowance closes the gate before the host would refuse a request.
func (g *gate) noteAllowance(a outbound.Allowance) {
	g.mu.Lock()
	defer g.mu.Unlock()
	reset := time.Now().Add(a.Reset + time.Second) // it is given in whole seconds
	if a.Left <= a.Limit/reservedPart {
		g.spareTime = reset
	}
	if a.Left <= min(2*hostCalls, a.Limit/reservedPart) && reset.After(g.openTime) {
		g.openTime, g.isDown = reset, false
	}
}

// rationedUntil is when arrivals may make calls again.
func (g *gate) rationedUntil() time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.spareTime
}

func (j *job) isRationed() bool { return j.rationed && time.Now().Before(j.calls.rationedUntil()) }

// putOff tells consumers of commits that have waited for too long.
func (j *job) putOff(ctx context.Context) error {
	overdue := j.past.PutOff(time.Now(), j.calls.rationedUntil())
	if err := j.reread(ctx); err != nil {
		return err
	}
	a := &j.facts.Current
	if j.facts.Basis = *a; overdue && a.Parked > 0 && a.Stalled.IsZero() {
		_ = j.conclude(ctx, model.Finding{Kind: model.Stalled, Basis: a.Basis(), Head: model.Head{Rev: a.ParkedRev}}) // or else at the next try
	}
	return errRationed
}
