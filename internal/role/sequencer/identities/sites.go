package identities

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
)

const (
	// sitePatience is how long every lookup of a did:web must have failed before its last host's word counts without one.
	sitePatience    = 30 * time.Second
	mostSilentSites = 1 << 16
)

// noteSite takes the outcome of a lookup. The caller holds the lock.
func (ids *Leader) noteSite(did string, err error) {
	if err == nil {
		ids.silentSites.Remove(did)
	} else if _, known := ids.silentSites.Get(did); !known && !directory.IsPLC(did) {
		ids.silentSites.Add(did, time.Now())
	}
}

func (ids *Leader) siteIsSilent(did string) bool {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	since, silent := ids.silentSites.Peek(did)
	return silent && time.Since(since) >= sitePatience
}

// withoutSite reports whether a finding may do without a lookup, and makes it one that can be undone: the account may only have moved.
func withoutSite(f *model.Finding, stored *model.Account) bool {
	if f.Kind != model.StatusDiffers || !f.Status.Inactive || stored.HostStatus.Inactive {
		return f.Kind == model.Stalled
	}
	if f.Status == model.Deleted {
		f.Status = model.Absent
	}
	return true
}
