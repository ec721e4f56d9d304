package identities

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/fence"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// usableOnce is a freshness that has run out before the next event comes.
const usableOnce = time.Nanosecond

const usualCaching = time.Minute

// lookup is one request to the directory.
type lookup struct {
	began    time.Time
	asker    model.HostID // whose event waits for it, or 0
	changed  *model.Word  // what the change feed has said since then
	identity model.Identity
	// A first lookup reads the audit log, and holds it against the time at which the feed has last amended the account.
	first   bool
	audited directory.AuditLog
	amended int64
}

// past is nil if the row has nothing to learn.
func (l *lookup) past(stored *model.Account, identity model.Identity) *model.Past {
	if !l.first {
		return nil
	}
	l.audited.Withheld = l.audited.Withheld || stored.Untraced
	if past := l.audited.Past(identity, l.amended); len(past.Hosts) > 0 || stored.Untraced {
		return &past
	}
	return nil
}

// Lookup answers control.Lookup.
func (ids *Leader) Lookup(ctx context.Context, did *string) (*model.Identity, error) {
	return ids.LookupFor(ctx, &control.Wanted{DID: *did})
}

// LookupFor has one request at a time for an account. Those who ask while it runs share the next one, so that each answer is newer than its question.
func (ids *Leader) LookupFor(ctx context.Context, wanted *control.Wanted) (*model.Identity, error) {
	if err := ids.AwaitRoom(ctx); err != nil {
		return nil, err
	}
	for asked := time.Now(); ; {
		answer, err := wait.Receive(ctx, ids.requests.DoChan(wanted.DID, func() (any, error) {
			l := &lookup{began: time.Now(), asker: wanted.Host}
			// It may outlast its callers, and the state must not be closed under it.
			return l, ids.Serve(ids.Ctx, func(context.Context) (err error) {
				l.identity, err = ids.resolve(wanted.DID, l)
				return err
			})
		}))
		if err != nil {
			return nil, err
		}
		if l := answer.Val.(*lookup); !l.began.Before(asked) {
			return &l.identity, answer.Err
		}
	}
}

// resolve stores the answer, unless it is unusable: that may pass, and says nothing against what is stored.
func (ids *Leader) resolve(did string, l *lookup) (model.Identity, error) {
	ids.mu.Lock()
	ids.lookups[did] = l
	ids.mu.Unlock()
	identity, fromFeed, err := ids.ask(did, l)
	for tries := 1; err == nil && tries < auditTries && ids.outrunByFeed(l); tries++ {
		identity, fromFeed, err = ids.ask(did, l)
	}
	if err == nil {
		ids.Gate.shareSync()
		err = ids.AwaitClock(ids.Ctx)
	}
	stored, readErr := ids.State.Accounts([]string{did})

	ids.mu.Lock()
	delete(ids.lookups, did)
	ids.noteSite(did, err)
	if l.changed != nil {
		identity, l.amended, fromFeed, err = l.changed.Identity, l.changed.Amended, true, nil
	}
	if err == nil && l.first {
		ids.keepAuditLog(did, &l.audited, identity, l.amended)
	}
	var proposed *leading.Proposal
	var replaces bool
	if err == nil && readErr == nil && !fromFeed && ids.showsRoundTrip(l, &stored[0], identity) {
		proposed = new(ids.Propose(&state.Command{Identities: &state.Identities{
			Changes: []state.IdentityChange{{DID: did, Identity: identity}}, WasAway: []int{0}, Since: []int64{l.audited.Past(identity, 0).Since},
		}}))
	} else if err == nil && readErr == nil && ids.worthStoring(&stored[0], identity) {
		was := stored[0].Identity
		if replaces = !fromFeed && was.Exists() && was != identity; replaces || !fromFeed && l.audited.AmendedAfter(ids.Now().Add(-time.Hour)) {
			ids.foreseen.Add(did, foreseen{identity, time.Now(), was, l.audited.Last(foreseenOperations)})
		}
		proposed = new(ids.Propose(&state.Command{Identities: &state.Identities{
			Changes: []state.IdentityChange{{DID: did, Identity: identity, Create: true}},
			Since:   ids.dateOfMove(l, &stored[0], identity), Past: l.past(&stored[0], identity), Established: ids.established(l),
			Unlogged: l.first && l.audited.Lacking,
		}}))
	}
	ids.mu.Unlock()

	if err != nil {
		return identity, fmt.Errorf("%w: %s", control.ErrDirectoryUnavailable, err.Error())
	}
	ids.Gate.lookedUp(did)
	if proposed == nil {
		return identity, readErr
	}
	_, err = proposed.Wait(ids.Ctx)
	if replaces && ids.FlowInOutage {
		ids.noteOverruled(did)
	}
	return identity, err
}

// outrunByFeed reports a first lookup during which the feed has brought an operation that its audit log lacks. That would leave the account's past unknown.
func (ids *Leader) outrunByFeed(l *lookup) bool {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	return l.first && l.changed != nil && l.changed.Amended != l.amended && !slices.Contains(l.audited.At, l.changed.Amended)
}

// showsMove reports an answer that names a new host for an account with an audit log.
func (ids *Leader) showsMove(stored *model.Account, answer model.Identity) bool {
	return answer.Exists() && stored.Identity.Exists() && answer.Host != stored.Identity.Host && directory.IsPLC(stored.DID)
}

// showsRoundTrip reports an account that has left its host and returned since its stored lookup, where no change feed shows that.
func (ids *Leader) showsRoundTrip(l *lookup, stored *model.Account, answer model.Identity) bool {
	if l.first || answer.Host != stored.Identity.Host || !answer.Exists() {
		return false
	}
	past := l.audited.Past(answer, 0)
	back := time.UnixMilli(past.Since)
	return past.Hosts.Has(answer.Host) && !back.Before(stored.Resolved) && back.Sub(ids.Now()) < time.Minute
}

// dateOfMove is as state.Identities.Since. A cached log may end at an earlier stay with the same host, so it must be newer than what is stored.
func (ids *Leader) dateOfMove(l *lookup, stored *model.Account, answer model.Identity) []int64 {
	if past := l.audited.Past(answer, 0); ids.showsMove(stored, answer) && past.Since >= stored.Resolved.UnixMilli() && past.Hosts.Has(stored.Identity.Host) {
		return []int64{past.Since}
	}
	return nil
}

func (ids *Leader) established(l *lookup) bool {
	return l.first && len(l.audited.At) > 0 && ids.Now().Sub(time.UnixMilli(l.audited.At[0])) >= model.EstablishedAfter
}

// ask lets the change feed's recent word outrank a lookup, which a cache may answer.
func (ids *Leader) ask(did string, l *lookup) (_ model.Identity, fromFeed bool, _ error) {
	changed, err := ids.recentChange(did)
	stored, readErr := ids.State.Accounts([]string{did})
	if err := cmp.Or(err, readErr); err != nil {
		return model.Identity{}, false, err
	}
	l.first = (stored[0].Resolved.IsZero() || stored[0].Untraced)
	if changed != nil {
		l.amended = changed.Amended
	}
	if changed != nil && ids.Gate.Current() {
		if l.first && !changed.Genesis && changed.Identity.Exists() {
			if _, err := ids.request(did, l); err != nil {
				return model.Identity{}, false, err
			}
		} else if !changed.Genesis {
			ids.contested.add(did, time.Now())
		}
		// A newer change will find the new row, and events pass the fence themselves. A wait here would hold one of the host's few lookups.
		if l.first && changed.Identity.Exists() {
			return changed.Identity, true, nil
		}
		return changed.Identity, true, ids.Gate.Pass(ids.Ctx, l.began) // which brings any newer change
	}
	identity, err := ids.request(did, l)
	if err == nil && changed == nil {
		identity, err = ids.checkAnswer(did, l, identity)
	}
	if err == nil && ids.showsMove(&stored[0], identity) && len(l.audited.All) == 0 && ids.Gate.trust(did) == fence.LookUp {
		l.audited, _ = ids.Directory.AuditLog(ids.Ctx, did) // without it the move has no date
	}
	fromFeed = changed != nil && identity == changed.Identity
	if err == nil && changed != nil && !fromFeed && !ids.flowsOn(did, identity) {
		err = errors.New("its answer differs from its last change, and its change feed cannot tell which is newer")
	}
	return identity, fromFeed, err
}

func (ids *Leader) request(did string, l *lookup) (identity model.Identity, err error) {
	ids.LookupsMade.Inc()
	if unfollowed := directory.IsPLC(did) && ids.Gate.trust(did) == fence.LookUp; !l.first && !unfollowed {
		return ids.Directory.Resolve(directory.AskedBy(ids.Ctx, l.asker), did)
	}
	identity, l.audited, err = ids.Directory.Trace(directory.AskedBy(ids.Ctx, l.asker), did)
	return identity, err
}

// flowsOn reports whether an answer counts against the feed's word while the feed is away. An operator who has given
// up P3 for such times has it so once most caches have expired.
func (ids *Leader) flowsOn(did string, answer model.Identity) bool {
	if !ids.FlowInOutage {
		return false
	}
	stored, err := ids.State.Accounts([]string{did})
	return err == nil && stored[0].Identity.Exists() && (stored[0].Identity == answer || ids.Now().Sub(stored[0].Resolved) > usualCaching)
}

// worthStoring counts a confirmation too, if commits may be parked for want of one, or if it ends the distrust.
func (ids *Leader) worthStoring(stored *model.Account, answer model.Identity) bool {
	now, totals := ids.Now(), ids.State.Summary()
	endsDistrust := totals.Distrusts(stored.Resolved) && !totals.Distrusts(now)
	confirms := answer.Exists() && (stored.Parked > 0 || stored.Untraced || endsDistrust || freshness(stored, now) < model.IdentityLifetime/2)
	return answer != model.Unusable && (stored.Identity != answer || confirms)
}

// freshness is how much longer a followed identity may be used. One dated in the future
// was stored under a wrong clock, and is looked up again.
func freshness(a *model.Account, now time.Time) time.Duration {
	age := now.Sub(a.Resolved)
	if !a.Identity.Exists() || age < -time.Minute {
		return 0
	}
	return model.IdentityLifetime - age
}

// Stored answers control.Identities.
func (ids *Leader) Stored(_ context.Context, dids *[]string) (*[]control.StoredIdentity, error) {
	accounts, err := ids.State.Accounts(*dids)
	lookupsFail, now := ids.Directory.LookupsFail(), ids.Now()
	distrusted, usable := make([]bool, len(accounts)), make([]time.Duration, len(accounts))
	for i := range accounts {
		distrusted[i], usable[i] = ids.distrusted(&accounts[i]), ids.usableFor(&accounts[i], now)
	}
	stored := read(ids.Gate, func(f *fence.Fence) []control.StoredIdentity {
		identities := make([]control.StoredIdentity, len(accounts))
		for i := range accounts {
			a := &accounts[i]
			identities[i] = control.StoredIdentity{Identity: a.Identity, Relayed: a.Relayed}
			switch trust := f.Trust(a.DID); {
			case a.TakenDown:
				identities[i].Fresh = control.NotStored
			case trust == fence.LookUp || !a.Identity.Exists() || a.Untraced || distrusted[i] && !f.Flowing():
			case trust == fence.Followed && usable[i] > 0:
				identities[i].Fresh = usable[i]
			case lookupsFail || f.InOutage():
				identities[i].Fresh = usableOnce
			}
		}
		return identities
	})
	return &stored, err
}
