package sequencer

import (
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/system/wait"
)

// A feed never shows that the directory has lost an operation. So once it has gone back, each
// account that it has changed lately is looked up, unless it has just stated that one again.

const doubtedGap = 5 * time.Millisecond

// mayBeLost comes before an update makes the state forget the feed's recent words.
func (ids *identities) mayBeLost(update directory.Update) []string {
	if !update.WentBack {
		return nil
	}
	ids.mu.Lock()
	unapplied := slices.Collect(maps.Keys(ids.unapplied))
	ids.mu.Unlock()
	dids, err := ids.o.state.RecentlyChanged()
	if err != nil {
		ids.o.Log.Warn("cannot tell which changes the directory may have lost", "error", err)
	}
	return append(dids, unapplied...)
}

func (ids *identities) doubt(dids []string) {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	ids.doubted = append(ids.doubted, dids...)
}

func (o *leadership) lookUpDoubted() error {
	ids := o.identities
	ids.mu.Lock()
	dids := ids.doubted
	ids.doubted = nil
	ids.mu.Unlock()
	if len(dids) == 0 {
		return nil
	}
	if err := o.fence.pass(o.ctx, time.Now()); err != nil {
		return err
	}
	restated, err := o.state.RecentlyChanged()
	if err != nil {
		return err
	}
	dids = slices.DeleteFunc(dids, func(did string) bool {
		_, found := slices.BinarySearch(restated, did)
		return found
	})
	accounts, err := o.state.Accounts(dids)
	for i := 0; i < len(accounts) && err == nil && o.ctx.Err() == nil; i++ {
		if a := &accounts[i]; !a.Resolved.IsZero() && wait.Sleep(o.ctx, doubtedGap) {
			if _, unanswered := o.lookup(o.ctx, &a.DID); unanswered != nil {
				ids.doubt([]string{a.DID})
			}
		}
	}
	return err
}
