package sequencer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// A feed never shows that the directory has lost an operation. So once it has gone back, each
// account that may have had one is looked up, unless it has just stated that one again. Those that
// it has changed lately come first, and then all that were resolved since the last operation that it has kept.

const (
	awaitInterval = time.Second
	doubtedGap    = 5 * time.Millisecond
	// The search waits while more lookups than maxDoubted are owed.
	maxDoubted = 1024
)

// search is a walk through the accounts.
type search struct {
	since time.Time
	after string
}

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

// resolvedAfter leaves out the accounts whose last change is surely one that the directory has kept.
func (ids *identities) resolvedAfter(kept time.Time, dids []string) (later []string) {
	for page := range slices.Chunk(dids, maxDoubted) {
		accounts, err := ids.o.state.Accounts(page)
		if err != nil {
			return dids
		}
		for i := range accounts {
			if accounts[i].Resolved.After(kept.Add(-time.Minute)) {
				later = append(later, accounts[i].DID)
			}
		}
	}
	return later
}

// doubtWhileCached has accounts looked up again and again, since a cache may give the lost document for an hour.
func (ids *identities) doubtWhileCached(dids []string) {
	for pause := time.Second; pause < time.Hour && len(dids) > 0 && wait.Sleep(ids.o.ctx, pause); pause *= 2 {
		ids.doubt(dids)
	}
}

func (ids *identities) doubtSince(kept time.Time) {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	since := kept.Add(-time.Minute) // for the two clocks
	if ids.older != nil && ids.older.since.Before(since) {
		since = ids.older.since
	}
	ids.older = &search{since: since}
}

// searchOn adds the next part of the search to the doubted accounts.
func (ids *identities) searchOn() error {
	ids.mu.Lock()
	s, busy := ids.older, len(ids.doubted) > maxDoubted
	ids.mu.Unlock()
	if s == nil || busy {
		return nil
	}
	dids, next, err := ids.o.state.ResolvedSince(s.since, s.after)
	if err != nil {
		return err
	}
	ids.mu.Lock()
	defer ids.mu.Unlock()
	ids.doubted, s.after = append(ids.doubted, dids...), next
	if next == "" && ids.older == s {
		ids.older = nil
	}
	return nil
}

func (o *leadership) lookUpDoubted() error {
	ids := o.identities
	ids.mu.Lock()
	idle := ids.older == nil && len(ids.doubted) == 0
	ids.mu.Unlock()
	if idle {
		return nil
	}
	if err := errors.Join(ids.searchOn(), o.lookUpUnstated()); err != nil {
		return err
	}
	ids.mu.Lock()
	defer ids.mu.Unlock()
	if ids.older == nil && len(ids.doubted) == 0 && o.ctx.Err() == nil && o.state.Summary().DirectoryKept != 0 {
		o.propose(&state.Command{Identities: &state.Identities{Rechecked: true}}) // if that fails, the next leader begins again
	}
	return nil
}

func (o *leadership) lookUpUnstated() error {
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
	seen := map[string]bool{}
	dids = slices.DeleteFunc(dids, func(did string) (again bool) {
		again, seen[did] = seen[did], true
		return again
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
