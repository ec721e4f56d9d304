package identities

import (
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts"
)

const (
	// changesInFlight bounds what the feed has put in the log and is not yet applied.
	// Entries weigh little, since the fence waits whenever the feed does.
	changesInFlight = 8192
	entryWeight     = 8
	// A change that a lookup has found is expected from the feed, which may trail, for feedTrails.
	feedTrails   = time.Minute
	mostForeseen = 1 << 16
	// A new leader looks for those among so many changes of the last minutes.
	mostInherited, inheritedFor = 2048, 5 * time.Minute
	// So much of the audit log is kept with each.
	foreseenOperations = 8
)

// foreseen is a change that a lookup has shown before the feed. Consumers hear of it once.
type foreseen struct {
	identity model.Identity
	at       time.Time
	// was is what it has replaced, if anything, and audited the audit log that led to it.
	was     model.Identity
	audited directory.AuditLog
}

// follows reports a change of the feed's that the audit log has before this one, and that the account's row has nothing to learn from.
func (f *foreseen) follows(c *directory.Change) bool {
	visits := f.was.Exists() && (c.WasAway || c.Identity.Host != f.was.Host && c.Identity.Host != f.identity.Host)
	i := slices.Index(f.audited.At, max(c.Amended, c.Since))
	return !visits && c.Identity != f.identity && i >= 0 && f.audited.All[i] == c.Identity && slices.Contains(f.audited.All[i:], f.identity)
}

// inheritForeseen finds the changes that an earlier leader's lookups have shown, and the feed has not. One that it misses is announced twice.
func (ids *Leader) inheritForeseen() {
	now := ids.State.Summary().Now
	last := accounts.Amendment{At: max(now-inheritedFor, 0)}
	for range mostInherited {
		next, err := ids.State.AmendmentAfter(last)
		if err != nil || next == nil {
			return
		}
		last = *next
		word, err := ids.State.RecentChange(last.DID)
		stored, readErr := ids.State.Accounts([]string{last.DID})
		if err == nil && readErr == nil && (word == nil || word.Identity != stored[0].Identity) {
			// What it has replaced is not recorded. Without the audit log it only matters that there was something.
			ids.foreseen.Add(last.DID, foreseen{identity: stored[0].Identity, was: stored[0].Identity, at: time.Now().Add(last.At - now)})
		}
	}
}

func (ids *Leader) follow(report func(directory.Status)) *directory.Feed {
	cursor := ids.State.Summary().DirectoryCursor
	if cursor == "" {
		// It goes ahead of every lookup's answer, so that no later leader starts later.
		cursor = directory.Before(ids.Now())
		ids.absorb(&directory.Update{Cursor: cursor})
	}
	ids.inheritForeseen()
	room := semaphore.NewWeighted(changesInFlight)
	return ids.Directory.Follow(ids.Ctx, cursor, func(update directory.Update) {
		weight := int64(min(entryWeight+len(update.Changes), changesInFlight))
		if (len(update.Changes) > 0 || update.WentBack) && ids.AwaitClock(ids.Ctx) != nil || room.Acquire(ids.Ctx, weight) != nil {
			return // the term is over, and the next leader starts from the stored cursor
		}
		proposed := ids.absorb(&update)
		await := func() {
			defer room.Release(weight)
			_, _ = proposed.Wait(ids.Ctx) // a failure ends the term
			ids.applied(update)
		}
		if update.WentBack {
			await() // no batch passes the fence before the state has the distrust
		} else {
			go await()
		}
	}, func(status directory.Status) {
		ids.covered = status.Covered
		report(status)
	})
}

func (ids *Leader) absorb(update *directory.Update) leading.Proposal {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	if !update.WentBack {
		update.Changes = slices.DeleteFunc(update.Changes, ids.isOutdated)
	}
	return ids.absorbLocked(*update)
}

// isOutdated reports a change that would undo a later one, which a lookup has shown ahead of the feed.
func (ids *Leader) isOutdated(c directory.Change) bool {
	seen, ok := ids.foreseen.Peek(c.DID)
	return ok && seen.follows(&c)
}

func (ids *Leader) absorbLocked(update directory.Update) leading.Proposal {
	if update.WentBack {
		clear(ids.unapplied)
		ids.giveUpFileLocked("the directory has gone back, and may have lost what the file says")
	}
	changes := make([]state.IdentityChange, len(update.Changes))
	var repeats, wasAway []int
	var since, amended []int64
	var firsts []model.Stay
	for i := range update.Changes {
		c := &update.Changes[i]
		ids.unapplied[c.DID] = c
		if known, ok := ids.auditLogs.Peek(c.DID); ok && (update.WentBack || !known.EndsWith(c.Identity, c.Amended)) {
			ids.auditLogs.Remove(c.DID)
		}
		if l := ids.lookups[c.DID]; l != nil {
			l.changed = c.Word()
		}
		changes[i] = state.IdentityChange{DID: c.DID, Identity: c.Identity, Create: ids.keepsEveryChangeLocked(), FromFeed: true}
		if ids.wasForeseen(c) || c.MayRepeat {
			repeats = append(repeats, i)
		}
		since, amended = append(since, c.Since), append(amended, c.Amended)
		if c.WasAway {
			firsts, wasAway = append(firsts, c.First), append(wasAway, i)
		}
	}
	var kept int64
	if update.WentBack {
		kept = max(1, update.Kept.Unix())
	}
	return ids.Propose(&state.Command{Identities: &state.Identities{Changes: changes, Repeats: repeats, Since: since, Amended: amended, Firsts: firsts, WasAway: wasAway, Kept: kept, Cursor: update.Cursor}})
}

func (ids *Leader) wasForeseen(c *directory.Change) bool {
	seen, _ := ids.foreseen.Peek(c.DID)
	return ids.foreseen.Remove(c.DID) && seen.was.Exists() && seen.identity == c.Identity && !c.Several && ids.covered.Sub(seen.at) < feedTrails
}

func (ids *Leader) applied(update directory.Update) {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	for i := range update.Changes {
		c := &update.Changes[i]
		if ids.unapplied[c.DID] == c {
			delete(ids.unapplied, c.DID)
		}
	}
}

// recentChange returns the change feed's last word on a DID, if it has had one lately.
func (ids *Leader) recentChange(did string) (*model.Word, error) {
	ids.mu.Lock()
	changed := ids.unapplied[did]
	ids.mu.Unlock()
	if changed != nil {
		return changed.Word(), nil
	}
	return ids.State.RecentChange(did)
}
