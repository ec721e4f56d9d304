package identities

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
)

// A directory's operator can remove an operation, and its feed does not say so. An audit log that lacks
// it may only be cached. So where events and the log both speak against one, the feed is read again at its place.

const (
	// An old host's last events, and most caches, are over after removalDelay.
	removalDelay, removalRest = 10 * time.Second, 30 * time.Second
	// standingRest follows a search that has found the operation.
	standingRest = 10 * time.Minute
)

// belief is an identity that the directory has stated at a moment.
type belief struct {
	identity model.Identity
	stated   time.Time
}

// believed goes by the state alone. It is zero if that has nothing.
func (ids *Leader) believed(did string) (belief, error) {
	word, err := ids.State.RecentChange(did)
	stored, readErr := ids.State.Accounts([]string{did})
	switch {
	case err != nil || readErr != nil:
		return belief{}, cmp.Or(err, readErr)
	case word != nil && word.Amended > 1:
		return belief{word.Identity, time.UnixMilli(word.Amended)}, nil
	case word != nil: // it has no date to be found by
		return belief{}, nil
	}
	return belief{stored[0].Identity, stored[0].Resolved}, nil
}

// checkContested gives a turn that no contested account needs to one that has changed lately, since both its hosts may be silent.
func (ids *Leader) checkContested() error {
	if dids := ids.contested.take(1, time.Now()); len(dids) > 0 {
		return ids.checkStillLogged(dids[0])
	}
	if !ids.Gate.Current() || !ids.rechecks.pace.Allow() {
		return nil
	}
	did, err := ids.rechecks.next(ids.State.Summary().Now, ids.State.AmendmentAfter)
	if did == "" {
		return err
	}
	return ids.checkStillLogged(did)
}

func (ids *Leader) checkStillLogged(did string) error {
	believed, err := ids.believed(did)
	if err != nil || believed.stated.IsZero() || !ids.Gate.Current() {
		return err
	}
	if present := ids.afterRemoval(did, believed); present != nil {
		return ids.restate(present, believed)
	}
	return nil
}

// afterRemoval returns what the directory has in place of a belief, or nil unless it has shown that to be gone.
func (ids *Leader) afterRemoval(did string, believed belief) *directory.Change {
	audited, err := ids.Directory.AuditLog(ids.Ctx, did)
	if err != nil || len(audited.All) == 0 || audited.Present == believed.identity {
		return nil
	}
	last, err := ids.Directory.LastChange(ids.Ctx, did, believed.stated)
	switch {
	case err != nil:
		return nil
	case last == nil && len(audited.All) == 1:
		return &directory.Change{DID: did, Identity: audited.Present}
	case last == nil:
		return &directory.Change{DID: did, Identity: audited.Present, Amended: max(audited.At[len(audited.At)-1], 1)}
	case last.Identity == believed.identity:
		ids.contested.restUntil(did, time.Now().Add(standingRest))
		return nil
	}
	return last
}

// restate makes a change the feed's last word, unless the directory has spoken since the belief was read.
func (ids *Leader) restate(change *directory.Change, replaced belief) error {
	update := directory.Update{Changes: []directory.Change{*change}}
	ids.mu.Lock()
	if believed, err := ids.believed(change.DID); err != nil || believed != replaced || ids.unapplied[change.DID] != nil {
		ids.mu.Unlock()
		return err
	}
	proposed := ids.absorbLocked(update)
	ids.mu.Unlock()
	defer ids.applied(update)
	ids.Log.Warn("the directory has removed an operation", "did", change.DID, "host", change.Identity.Host)
	_, err := proposed.Wait(ids.Ctx)
	return err
}
