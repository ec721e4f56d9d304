package identities

import (
	"slices"

	"driftwood.example/driftwood/internal/role/sequencer/leading"
)

const accountsPerRead = 1024

// While the feed is away, flowsOn lets a lookup replace its word. A cache may have given that answer,
// and the feed will not repeat itself. So each such account is looked up again once the feed is back.

func (ids *Leader) noteOverruled(did string) {
	if changed, err := ids.recentChange(did); changed != nil || err != nil {
		ids.mu.Lock()
		defer ids.mu.Unlock()
		ids.overruled = append(ids.overruled, did)
	}
}

func (ids *Leader) lookUpOverruled() leading.Task {
	inherited := false
	return func() error {
		if !ids.Gate.Current() {
			return nil
		}
		if !inherited {
			if err := ids.inheritOverruled(); err != nil {
				return err
			}
			inherited = true
		}
		ids.mu.Lock()
		dids := ids.overruled
		ids.overruled = nil
		ids.mu.Unlock()
		slices.Sort(dids)
		for _, did := range slices.Compact(dids) {
			// An answer counts only if the feed was there to outrank it.
			if _, err := ids.Lookup(ids.Ctx, &did); err != nil || !ids.Gate.Current() {
				ids.noteOverruled(did)
			}
		}
		return nil
	}
}

// inheritOverruled finds those that earlier leaders have left.
func (ids *Leader) inheritOverruled() error {
	if !ids.FlowInOutage {
		return nil
	}
	dids, err := ids.State.RecentlyChanged()
	if err != nil {
		return err
	}
	for page := range slices.Chunk(dids, accountsPerRead) {
		accounts, err := ids.State.Accounts(page)
		if err != nil {
			return err
		}
		for i := range accounts {
			a := &accounts[i]
			changed, err := ids.recentChange(a.DID)
			if err != nil {
				return err
			}
			if changed != nil && !a.Resolved.IsZero() && changed.Identity != a.Identity {
				ids.noteOverruled(a.DID)
			}
		}
	}
	return nil
}
