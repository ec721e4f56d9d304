package sequencer

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/system/wait"
)

// An account's parked commits go out before its new host or key, or never, and likewise before an inactive status.
// They cannot while no store vouches for their bytes, as just after a start.
// So such a change waits before it enters the log, and the feed with it.

const (
	storesPatience = 10 * time.Second
	storesPoll     = 20 * time.Millisecond
	// After a wait in vain there is none for so long, since those stores may be down for good.
	storesRest = time.Minute
)

func (ids *identities) awaitParkedOf(changes []directory.Change) {
	if len(changes) == 0 {
		return
	}
	dids := make([]string, len(changes))
	for i, c := range changes {
		dids[i] = c.DID
	}
	stored, _ := ids.o.state.Accounts(dids) // applying the changes fails too
	for i := range stored {
		if changes[i].WasAway || changes[i].Identity != stored[i].Identity {
			ids.awaitParked(&stored[i])
		}
	}
}

func (ids *identities) awaitParkedOfPauses(claims []model.Claim) {
	var dids []string
	for i := range claims {
		if c := &claims[i]; c.Kind == model.ClaimAccount && c.Status.Inactive {
			dids = append(dids, c.DID)
		}
	}
	if len(dids) == 0 {
		return
	}
	stored, _ := ids.o.state.Accounts(dids) // applying the batch fails too
	for i := range stored {
		ids.awaitParked(&stored[i])
	}
}

// awaitParked returns once an account's parked commits can be read, or their stores have had their time.
func (ids *identities) awaitParked(a *model.Account) {
	if last := ids.waitedInVain.Load(); a.Parked == 0 || last != nil && time.Since(*last) < storesRest {
		return
	}
	extents, _ := ids.o.state.ExtentsOfParked(a.DID) // likewise
	for began := time.Now(); slices.ContainsFunc(extents, ids.o.state.AwaitsStore) && wait.Sleep(ids.o.ctx, storesPoll); {
		if time.Since(began) >= storesPatience {
			ids.waitedInVain.Store(new(time.Now()))
			return
		}
	}
}
