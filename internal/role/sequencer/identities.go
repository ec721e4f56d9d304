package sequencer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// installDelay lets lookups share an entry.
	installDelay = time.Millisecond
	// backlogPage is more changes than the live feed brings at once.
	backlogPage   = 100
	lookupTimeout = 15 * time.Second
	// changesInFlight bounds what the feed has put in the log and is not yet applied.
	// Entries weigh little, since the fence waits whenever the feed does.
	changesInFlight = 8192
	entryWeight     = 8
)

// identities puts what the directory says into the log, in an order that never
// lets an older answer replace a newer one.
type identities struct {
	o      *office
	heldUp atomic.Bool // the feed waits for the log

	mu        sync.Mutex
	unapplied map[string]*model.Identity // the feed's last word, until the state has it
	lookups   map[string]*lookup
	unsent    *install
	backlogAt time.Time // when the feed last brought a backlog
}

// lookup is one request to the directory, shared by all who ask meanwhile.
type lookup struct {
	fed      *model.Identity // what the change feed has said since it began
	done     chan struct{}
	identity model.Identity
	err      error
}

// install is a group of changes that share an entry.
type install struct {
	changes  []state.IdentityChange
	proposed chan struct{}
	proposal proposal
}

func newIdentities(o *office) *identities {
	return &identities{o: o, unapplied: map[string]*model.Identity{}, lookups: map[string]*lookup{}}
}

func (ids *identities) follow() *directory.Feed {
	cursor := ids.o.state.Summary().DirectoryCursor
	if cursor == "" {
		if cursor = directory.Before(time.Now()); ids.o.MirrorDirectory {
			cursor = directory.FromStart
		}
		// It goes ahead of every lookup's answer, so that no later leader starts later.
		ids.absorb(directory.Update{Cursor: cursor})
	}
	room := semaphore.NewWeighted(changesInFlight)
	return ids.o.Directory.Follow(ids.o.ctx, cursor, func(update directory.Update) {
		weight := int64(min(entryWeight+len(update.Changes), changesInFlight))
		if !room.TryAcquire(weight) {
			ids.heldUp.Store(true)
			defer ids.heldUp.Store(false)
			if room.Acquire(ids.o.ctx, weight) != nil {
				return // the term is over, and the next leader starts from the stored cursor
			}
		}
		proposed := ids.absorb(update)
		go func() {
			defer room.Release(weight)
			_, _ = proposed.wait(ids.o.ctx) // a failure ends the term
			ids.applied(update)
		}()
	})
}

func (ids *identities) absorb(update directory.Update) proposal {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	if len(update.Changes) >= backlogPage {
		ids.backlogAt = time.Now()
	}
	group := ids.group()
	for i := range update.Changes {
		c := &update.Changes[i]
		ids.unapplied[c.DID] = &c.Identity
		if l := ids.lookups[c.DID]; l != nil {
			l.fed = &c.Identity
		}
		group.changes = append(group.changes, state.IdentityChange{DID: c.DID, Identity: c.Identity, Create: ids.o.MirrorDirectory, Fed: true})
	}
	ids.flush(update.Cursor)
	return group.proposal
}

func (ids *identities) applied(update directory.Update) {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	for i := range update.Changes {
		if c := &update.Changes[i]; ids.unapplied[c.DID] == &c.Identity {
			delete(ids.unapplied, c.DID)
		}
	}
}

// inBacklog reports whether the feed is late for having much to bring, or for
// the log's slowness, and so through no fault of the directory.
func (ids *identities) inBacklog() bool {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	return ids.heldUp.Load() || time.Since(ids.backlogAt) < outageAfter
}

func (ids *identities) group() *install {
	if ids.unsent == nil {
		ids.unsent = &install{proposed: make(chan struct{})}
	}
	return ids.unsent
}

func (ids *identities) flush(cursor string) {
	if group := ids.unsent; group != nil {
		group.proposal = ids.o.propose(&state.Command{Identities: &state.Identities{Changes: group.changes, Cursor: cursor}})
		close(group.proposed)
		ids.unsent = nil
	}
}

func (o *office) lookup(ctx context.Context, did *string) (*model.Identity, error) {
	ids := o.identities
	ids.mu.Lock()
	l, shared := ids.lookups[*did]
	if !shared {
		l = &lookup{done: make(chan struct{})}
		ids.lookups[*did] = l
	}
	ids.mu.Unlock()
	if !shared {
		l.identity, l.err = ids.resolve(*did, l)
		close(l.done)
	}
	if _, err := wait.Receive(ctx, l.done); err != nil {
		return nil, err
	}
	return &l.identity, l.err
}

func (ids *identities) resolve(did string, l *lookup) (model.Identity, error) {
	identity, err := ids.ask(did)
	stored, readErr := ids.o.state.Accounts([]string{did})

	ids.mu.Lock()
	delete(ids.lookups, did)
	if l.fed != nil {
		identity, err = *l.fed, nil
	}
	var group *install
	if err == nil && readErr == nil && isNews(&stored[0], identity) {
		group = ids.installSoon(state.IdentityChange{DID: did, Identity: identity, Create: true})
	}
	ids.mu.Unlock()

	switch {
	case err != nil:
		return identity, fmt.Errorf("%w: %s", control.ErrDirectoryUnavailable, err.Error())
	case group != nil:
		<-group.proposed
		_, err = group.proposal.wait(ids.o.ctx)
		return identity, err
	}
	return identity, readErr
}

// ask lets the change feed's recent word outrank a lookup, which a cache may answer.
func (ids *identities) ask(did string) (model.Identity, error) {
	fed, err := ids.latelyFed(did)
	if err != nil {
		return model.Identity{}, err
	}
	if fed != nil && !ids.o.fence.inOutage() {
		return *fed, nil
	}
	ids.o.metrics.lookups.Inc()
	ctx, cancel := context.WithTimeout(ids.o.ctx, lookupTimeout)
	defer cancel()
	identity, err := ids.o.Directory.Resolve(ctx, did)
	if err == nil && fed != nil && identity != *fed {
		err = errors.New("its answer differs from its last change, and its change feed cannot tell which is newer")
	}
	return identity, err
}

func (ids *identities) latelyFed(did string) (*model.Identity, error) {
	ids.mu.Lock()
	fed := ids.unapplied[did]
	ids.mu.Unlock()
	if fed != nil {
		return fed, nil
	}
	return ids.o.state.LatelyFed(did, time.Now())
}

// isNews reports whether an answer is worth an entry.
func isNews(stored *model.Account, answer model.Identity) bool {
	return stored.Identity != answer || (answer.Exists() && freshness(stored) < model.IdentityLifetime(stored.DID)/2)
}

func (ids *identities) installSoon(change state.IdentityChange) *install {
	group := ids.group()
	if group.changes = append(group.changes, change); len(group.changes) == 1 {
		time.AfterFunc(installDelay, func() {
			ids.mu.Lock()
			defer ids.mu.Unlock()
			ids.flush("")
		})
	}
	return group
}

// freshness is how much longer an identity may be used. One dated in the future
// was stored under a wrong clock, and is looked up again.
func freshness(a *model.Account) time.Duration {
	age := time.Since(a.Resolved)
	if !a.Identity.Exists() || age < -time.Minute {
		return 0
	}
	return model.IdentityLifetime(a.DID) - age
}

func (o *office) storedIdentities(_ context.Context, dids *[]string) (*[]control.StoredIdentity, error) {
	accounts, err := o.state.Accounts(*dids)
	identities := make([]control.StoredIdentity, len(accounts))
	for i := range accounts {
		identities[i] = control.StoredIdentity{Identity: accounts[i].Identity, Fresh: freshness(&accounts[i]), Relayed: accounts[i].Relayed}
	}
	return &identities, err
}
