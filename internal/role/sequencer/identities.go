package sequencer

import (
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/awaited"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	// changesInFlight bounds what the feed has put in the log and is not yet applied.
	// Entries weigh little, since the fence waits whenever the feed does.
	changesInFlight = 8192
	entryWeight     = 8
)

// identities puts what the directory says into the log, in an order that never
// lets an older answer replace a newer one.
type identities struct {
	o        *leadership
	awaited  *awaited.Accounts
	requests singleflight.Group

	mu        sync.Mutex
	unapplied map[string]*model.Identity // the feed's last word, until the state has it
	lookups   map[string]*lookup         // those that are running
}

func newIdentities(o *leadership) *identities {
	return &identities{o: o, awaited: awaited.New(), unapplied: map[string]*model.Identity{}, lookups: map[string]*lookup{}}
}

func (ids *identities) follow(report func(directory.Status)) *directory.Feed {
	cursor := ids.o.state.Summary().DirectoryCursor
	if cursor == "" {
		// It goes ahead of every lookup's answer, so that no later leader starts later.
		cursor = directory.Before(ids.o.now())
		ids.absorb(directory.Update{Cursor: cursor})
	}
	room := semaphore.NewWeighted(changesInFlight)
	return ids.o.Directory.Follow(ids.o.ctx, cursor, func(update directory.Update) {
		weight := int64(min(entryWeight+len(update.Changes), changesInFlight))
		if room.Acquire(ids.o.ctx, weight) != nil {
			return // the term is over, and the next leader starts from the stored cursor
		}
		proposed := ids.absorb(update)
		go func() {
			defer room.Release(weight)
			_, _ = proposed.wait(ids.o.ctx) // a failure ends the term
			ids.applied(update)
		}()
	}, report)
}

func (ids *identities) absorb(update directory.Update) proposal {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	changes := make([]state.IdentityChange, len(update.Changes))
	var repeats []int
	marksRepeats := ids.o.state.Summary().View.Reached(model.Version5)
	for i := range update.Changes {
		c := &update.Changes[i]
		ids.unapplied[c.DID] = &c.Identity
		if l := ids.lookups[c.DID]; l != nil {
			l.changed = &c.Identity
		}
		changes[i] = state.IdentityChange{DID: c.DID, Identity: c.Identity, Create: ids.o.MirrorDirectory, FromFeed: true}
		if c.MayRepeat && marksRepeats {
			repeats = append(repeats, i)
		}
	}
	return ids.o.propose(&state.Command{Identities: &state.Identities{Changes: changes, Repeats: repeats, Cursor: update.Cursor}})
}

func (ids *identities) applied(update directory.Update) {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	for i := range update.Changes {
		c := &update.Changes[i]
		if ids.unapplied[c.DID] == &c.Identity {
			delete(ids.unapplied, c.DID)
		}
		ids.awaited.Changed(c.DID)
	}
}

// recentChange returns the change feed's last word on a DID, if it has had one lately.
func (ids *identities) recentChange(did string) (*model.Identity, error) {
	ids.mu.Lock()
	changed := ids.unapplied[did]
	ids.mu.Unlock()
	if changed != nil {
		return changed, nil
	}
	return ids.o.state.RecentChange(did)
}
