package sequencer

import "slices"

const accountsPerRead = 1024

// While the feed is away, flowsOn lets a lookup replace its word. A cache may have given that answer,
// and the feed will not repeat itself. So each such account is looked up again once the feed is back.

func (ids *identities) noteOverruled(did string) {
	if changed, err := ids.recentChange(did); changed != nil || err != nil {
		ids.mu.Lock()
		defer ids.mu.Unlock()
		ids.overruled = append(ids.overruled, did)
	}
}

func (o *leadership) lookUpOverruled() func() error {
	ids, inherited := o.identities, false
	return func() error {
		if !o.fence.current() {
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
			if _, err := o.lookup(o.ctx, &did); err != nil || !o.fence.current() {
				ids.noteOverruled(did)
			}
		}
		return nil
	}
}

// inheritOverruled finds those that earlier leaders have left.
func (ids *identities) inheritOverruled() error {
	if !ids.o.FlowInOutage {
		return nil
	}
	dids, err := ids.o.state.RecentlyChanged()
	if err != nil {
		return err
	}
	for page := range slices.Chunk(dids, accountsPerRead) {
		accounts, err := ids.o.state.Accounts(page)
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
