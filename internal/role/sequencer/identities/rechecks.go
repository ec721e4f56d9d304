package identities

import (
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/role/sequencer/state/accounts"
)

const (
	// An account's audit log is read again so many times after a change, at ages that double up to 72 hours. The first is after most caches have expired.
	recheckRounds = 12
	firstRecheck  = accounts.AmendmentsKept >> recheckRounds
	recheckGap    = time.Second
)

// rechecks says whose audit log is to be read again. Each round follows the list of changes at its own distance, and leaves
// to the next round what it has not reached in time. So a new leader reads each listed log once, and needs no more state.
// It belongs to one goroutine.
type rechecks struct {
	pace    *rate.Limiter
	reached [recheckRounds]accounts.Amendment
	round   int // that had the last turn
}

// next returns a DID that is due at a log time, or "".
func (r *rechecks) next(now time.Duration, after func(accounts.Amendment) (*accounts.Amendment, error)) (string, error) {
	for range recheckRounds {
		r.round = (r.round + 1) % recheckRounds
		reached, age := &r.reached[r.round], firstRecheck<<r.round
		if oldest := now - 2*age; reached.At < oldest {
			*reached = accounts.Amendment{At: oldest}
		}
		change, err := after(*reached)
		if err != nil {
			return "", err
		}
		if change != nil && now-change.At >= age {
			*reached = *change
			return change.DID, nil
		}
	}
	return "", nil
}
