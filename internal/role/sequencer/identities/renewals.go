package identities

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
)

// An import gives millions of identities one date. If events waited for their lookups a lifetime later, the relay would have its first day again.

const (
	// renewalTime is how long an expired identity is used before its renewal is asked for again.
	renewalTime = 10 * time.Minute
	// renewedTogether are enough for the spare lookups of a far directory.
	renewedTogether = 32
)

// usableFor is freshness, but lets an identity that has expired serve while a spare lookup renews it.
func (ids *Leader) usableFor(a *model.Account, now time.Time) time.Duration {
	if !mayServeExpired(a, now, ids.State.Summary().Watermark()) {
		return max(freshness(a, now), 0)
	}
	ids.expired.add(a.DID, time.Now())
	return renewalTime
}

func mayServeExpired(a *model.Account, now time.Time, watermark int64) bool {
	// When the directory goes back, the state forgets which of the identities that have expired by then it distrusts.
	forgotten := a.Resolved.Add(model.IdentityLifetime).Unix() <= watermark
	return freshness(a, now) < 0 && !forgotten && directory.IsPLC(a.DID) && !a.TakenDown
}
