package sequencer

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	// changesInFlight bounds what the feed has put in the log and is not yet applied.
	// Entries weigh little, since the fence waits whenever the feed does.
	changesInFlight = 8192
	entryWeight     = 8
	// A change that a lookup has found is expected from the feed, which may trail, for feedTrails.
	feedTrails   = time.Minute
	mostForeseen = 1 << 16
	// So much of the audit log is kept with each.
	foreseenOperations = 8
)

// identities puts what the directory says into the log, in an order that never
// lets an older answer replace a newer one.
type identities struct {
	o        *leadership
	requests singleflight.Group
	// Events speak against the contested identities, and the directory may have lost the unsure ones.
	contested, unsure *secondLooks
	unsureAsked       *rate.Limiter // anyone can ask about those
	rechecks          rechecks

	mu          sync.Mutex
	unapplied   map[string]*directory.Change // the feed's last word, until the state has it
	lookups     map[string]*lookup           // those that are running
	foreseen    *simplelru.LRU[string, foreseen]
	histories   *simplelru.LRU[string, *audit]
	silentSites *simplelru.LRU[string, time.Time] // since when each lookup of a did:web has failed
	unread      []string                          // of those
	overruled   []string                          // a lookup has replaced the feed's word on them

	covered time.Time // owned by the feed's goroutine
}

// foreseen is a change that a lookup has shown before the feed. Consumers hear of it once.
type foreseen struct {
	identity model.Identity
	at       time.Time
	// was is what it has replaced, if anything, and history the audit log that led to it.
	was     model.Identity
	history directory.History
}

// follows reports a change of the feed's that the audit log has before this one, and that the account's row has nothing to learn from.
func (f *foreseen) follows(c *directory.Change) bool {
	visits := f.was.Exists() && (c.WasAway || c.Identity.Host != f.was.Host && c.Identity.Host != f.identity.Host)
	i := slices.Index(f.history.At, max(c.Amended, c.Since))
	return !visits && c.Identity != f.identity && i >= 0 && f.history.All[i] == c.Identity && slices.Contains(f.history.All[i:], f.identity)
}

func newIdentities(o *leadership) *identities {
	ids := &identities{o: o, unapplied: map[string]*directory.Change{}, lookups: map[string]*lookup{}}
	ids.foreseen, _ = simplelru.NewLRU[string, foreseen](mostForeseen, nil) // fails only for a size below 1
	ids.histories, _ = simplelru.NewLRU[string, *audit](mostHistories, nil)
	ids.contested, ids.unsure = newSecondLooks(removalDelay, removalRest), newSecondLooks(0, usualCaching)
	ids.unsureAsked = rate.NewLimiter(rate.Every(historyInterval/unsureTogether), 10*unsureTogether)
	ids.rechecks.pace = rate.NewLimiter(rate.Every(recheckGap), 1)
	ids.silentSites, _ = simplelru.NewLRU[string, time.Time](mostSilentSites, nil)
	return ids
}

func (ids *identities) follow(report func(directory.Status)) *directory.Feed {
	cursor := ids.o.state.Summary().DirectoryCursor
	if cursor == "" {
		// It goes ahead of every lookup's answer, so that no later leader starts later.
		cursor = directory.Before(ids.o.now())
		ids.absorb(&directory.Update{Cursor: cursor})
	}
	room := semaphore.NewWeighted(changesInFlight)
	return ids.o.Directory.Follow(ids.o.ctx, cursor, func(update directory.Update) {
		weight := int64(min(entryWeight+len(update.Changes), changesInFlight))
		if (len(update.Changes) > 0 || update.WentBack) && ids.o.awaitClock(ids.o.ctx) != nil || room.Acquire(ids.o.ctx, weight) != nil {
			return // the term is over, and the next leader starts from the stored cursor
		}
		proposed := ids.absorb(&update)
		await := func() {
			defer room.Release(weight)
			_, _ = proposed.wait(ids.o.ctx) // a failure ends the term
			ids.applied(update)
		}
		if update.WentBack {
			await() // no batch passes the fence before the state has the doubt
		} else {
			go await()
		}
	}, func(status directory.Status) {
		ids.covered = status.Covered
		report(status)
	})
}

func (ids *identities) absorb(update *directory.Update) proposal {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	if !update.WentBack {
		update.Changes = slices.DeleteFunc(update.Changes, ids.isOutdated)
	}
	return ids.absorbLocked(*update)
}

// isOutdated reports a change that would undo a later one, which a lookup has shown ahead of the feed.
func (ids *identities) isOutdated(c directory.Change) bool {
	seen, ok := ids.foreseen.Peek(c.DID)
	return ok && seen.follows(&c)
}

func (ids *identities) absorbLocked(update directory.Update) proposal {
	if update.WentBack {
		clear(ids.unapplied)
	}
	changes := make([]state.IdentityChange, len(update.Changes))
	var repeats, wasAway []int
	var since, amended []int64
	var firsts []model.Stay
	for i := range update.Changes {
		c := &update.Changes[i]
		ids.unapplied[c.DID] = c
		if known, ok := ids.histories.Peek(c.DID); ok && (update.WentBack || !known.EndsWith(c.Identity, c.Amended)) {
			ids.histories.Remove(c.DID)
		}
		if l := ids.lookups[c.DID]; l != nil {
			l.changed = c.Word()
		}
		changes[i] = state.IdentityChange{DID: c.DID, Identity: c.Identity, Create: ids.o.MirrorDirectory, FromFeed: true}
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
	return ids.o.propose(&state.Command{Identities: &state.Identities{Changes: changes, Repeats: repeats, Since: since, Amended: amended, Firsts: firsts, WasAway: wasAway, Kept: kept, Cursor: update.Cursor}})
}

func (ids *identities) wasForeseen(c *directory.Change) bool {
	seen, _ := ids.foreseen.Peek(c.DID)
	return ids.foreseen.Remove(c.DID) && seen.was.Exists() && seen.identity == c.Identity && !c.Several && ids.covered.Sub(seen.at) < feedTrails
}

func (ids *identities) applied(update directory.Update) {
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
func (ids *identities) recentChange(did string) (*model.Word, error) {
	ids.mu.Lock()
	changed := ids.unapplied[did]
	ids.mu.Unlock()
	if changed != nil {
		return changed.Word(), nil
	}
	return ids.o.state.RecentChange(did)
}
