package trouble

import (
	"cmp"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/network/mst"
	"driftwood.example/driftwood/internal/sim/network/plc"
	"driftwood.example/driftwood/internal/sim/record"
)

// A change of identity excuses no resync by itself. It leaves a cutoff, for the commits that it overtakes.
var identityScripts = map[string]script{
	"migrate/announced":            migrate(move{newKey: true, announce: identityFirst}),
	"migrate/account_first":        migrate(move{newKey: true, announce: accountFirst}),
	"migrate/early":                migrate(move{newKey: true, announce: identityFirst, early: true}),
	"migrate/same_key":             migrate(move{announce: identityFirst}),
	"migrate/unannounced":          migrate(move{newKey: true, oldHostWrites: true}),
	"migrate/unannounced_same_key": migrate(move{oldHostWrites: true}),
	"migrate/old_host_writes":      migrate(move{newKey: true, announce: identityFirst, oldHostWrites: true}),
	"migrate/at_rest":              migrate(move{newKey: true, oldHostWrites: true, atRest: true}),
	"migrate/move_back":            {target: layout.AccountAndPeer, play: struck(moveBack)},

	"identity/rotate":             {target: layout.Account, play: struck(func(a *actor) { rotate(a); a.announceIdentity() })},
	"identity/rotate_unannounced": {target: layout.Account, play: struck(rotate)},
	"identity/tombstone":          {target: layout.Account, play: tombstone},
	"identity/signup":             {target: layout.Account, play: signUp},

	// A relay cannot hold events for ever, so these may end in a #sync. Nothing is sent after the directory has caught up.
	"late/signup": {target: layout.Account, resync: true, play: signUpUnpublished},
	"late/move":   {target: layout.AccountAndPeer, resync: true, play: moveUnpublished},

	"endpoint/path":      withPath(script{target: layout.Account, play: struck(func(a *actor) { rotate(a); a.announceIdentity() })}),
	"endpoint/path_move": withPath(migrate(move{newKey: true, announce: identityFirst, oldHostWrites: true})),
}

// publish sends the actor's key and a host to the directory. Like a real host, the actor goes on after a beat
// even if the directory lags. The function that it returns waits until the change is public.
// Last is the rev of the last commit under the old identity.
func (a *actor) publish(host string, last mst.TID) (wait func()) {
	r := a.snapshot()
	r.Key.Generation = a.generation
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		err = a.stage.Publish(a.ctx, plc.Identity{DID: r.DID, Key: r.Key, Host: host, Path: a.path})
		a.stage.Store.AddCutoff(record.Cutoff{Account: r.Key.Account, Through: uint64(last), At: time.Now().UnixMicro(), Blind: a.stage.DirectoryUnreachable(time.Since(a.start))})
	}()
	select {
	case <-done:
	case <-time.After(beat):
	}
	return sync.OnceFunc(func() {
		<-done
		a.err = cmp.Or(a.err, err)
	})
}

func (a *actor) hostName() string { return a.stage.Store.Names[a.Host] }

// afterChange is the verdict on an event that a published change forbids. A relay that goes on without the change feed cannot know.
func (a *actor) afterChange() record.Verdict {
	if a.stage.MovesUnseen(time.Since(a.start)) {
		return record.May
	}
	return record.WrongHost
}

// move is one order of the steps of a migration.
type move struct {
	newKey bool
	// announce is what the new host sends first. With none, neither host says anything.
	announce func(*actor)
	// early has the new host write before the directory has heard of the move.
	early bool
	// oldHostWrites has the old host go on with valid commits, from the moment that the move is public.
	oldHostWrites bool
	// atRest leaves out the commit that the old host otherwise makes just before the move.
	atRest bool
}

func identityFirst(a *actor) {
	a.announceIdentity()
	a.announceStatus(record.May, "")
}

// accountFirst is the order of the reference host.
func accountFirst(a *actor) {
	a.announceStatus(record.May, "")
	a.announceIdentity()
	a.announceHead(record.May)
}

func migrate(m move) script {
	return script{target: layout.AccountAndPeer, play: struck(m.play)}
}

func (m move) play(a *actor) {
	if !m.atRest {
		a.commits(1, record.Must)
	}
	old := *a
	r := a.snapshot()
	a.edit(func(s *accounts.Session) { s.Former = true })
	a.Host, a.Peer = a.Peer, a.Host
	if m.announce != nil {
		r.Status = "deactivated"
	}
	a.restore(r)
	if m.newKey {
		a.generation++
	}
	arrive := func() {
		m.announce(a)
		a.commits(1, record.Must)
	}
	if m.early {
		arrive()
		a.sleep(cmp.Or(a.Delay, lead))
	}
	published := a.publish(a.hostName(), r.Rev)
	if m.announce != nil && !m.early {
		arrive()
	}
	published()
	if !m.oldHostWrites {
		old.announceStatus(record.May, "deactivated")
		return
	}
	for i := 0; i < 3 && a.err == nil; i++ {
		old.commits(1, a.afterChange())
		a.sleep(beat / 2)
	}
}

func moveBack(a *actor) {
	m := move{newKey: true, announce: identityFirst}
	m.play(a)
	a.sleep(a.For)
	m.play(a)
}

func rotate(a *actor) {
	a.generation++
	published := a.publish(a.hostName(), a.snapshot().Rev)
	a.commits(1, record.Must)
	published()
}

func tombstone(a *actor) {
	// A relay that is behind finds the DID gone, and cannot verify even these.
	a.commits(2, record.May)
	a.edit(func(s *accounts.Session) { s.Unreachable = true })
	a.sleep(lead)
	a.awaitStrike()
	a.publish("", a.snapshot().Rev)()
	a.commits(1, a.afterChange())
	a.announceIdentity()
	a.announceStatus(record.May, "deleted")
}

// signUp sends a new account's events in the order of the reference host.
func signUp(a *actor) {
	a.awaitStrike()
	a.edit(func(s *accounts.Session) { s.Status = "deactivated" })
	published := a.publish(a.hostName(), 0)
	a.sendFirstEvents()
	published()
}

func signUpUnpublished(a *actor) {
	a.awaitStrike()
	a.edit(func(s *accounts.Session) { s.Status = "deactivated" })
	a.sendFirstEvents()
	a.sleep(cmp.Or(a.Delay, lead))
	a.forfeit()
	a.publish(a.hostName(), 0)()
}

func moveUnpublished(a *actor) {
	a.warmUp()
	move{newKey: true, announce: identityFirst, early: true}.play(a)
	a.forfeit()
}

func withPath(s script) script {
	play := s.play
	s.play = func(a *actor) {
		a.path = "/pds/"
		play(a)
	}
	return s
}

func (a *actor) sendFirstEvents() {
	a.edit(func(s *accounts.Session) {
		s.Identity(a.label(record.May))
		s.Account(a.label(record.May), "")
		s.Commit(accounts.Write{Label: a.label(record.Must), First: true})
		s.Sync(a.label(record.May))
	})
	a.carryOn()
}

var directoryScripts = map[string]script{
	"directory/slow":        troubleDirectory(func(a *actor, t *plc.Trouble, on bool) { t.Slow = when(on, cmp.Or(a.Delay, 2*beat)) }),
	"directory/lagging":     troubleDirectory(func(a *actor, t *plc.Trouble, on bool) { t.Lag = when(on, cmp.Or(a.Delay, time.Second)) }),
	"directory/down":        troubleDirectory(func(_ *actor, t *plc.Trouble, on bool) { t.Down = on }),
	"directory/stream_down": troubleDirectory(func(_ *actor, t *plc.Trouble, on bool) { t.StreamDown = on }),
	"directory/stalled":     troubleDirectory(func(_ *actor, t *plc.Trouble, on bool) { t.Stalled = on }),
	"directory/rate_limit": troubleDirectory(func(a *actor, t *plc.Trouble, on bool) {
		t.Limit = when(on, rate.NewLimiter(rate.Limit(cmp.Or(a.Rate, steadyRate)), 1))
	}),
}

// when returns value if on, and the zero value if not.
func when[T any](on bool, value T) (result T) {
	if on {
		result = value
	}
	return result
}

func troubleDirectory(set func(a *actor, t *plc.Trouble, on bool)) script {
	return script{target: layout.Directory, play: func(a *actor) {
		a.awaitStrike()
		a.stage.Directory.ChangeTrouble(func(t *plc.Trouble) { set(a, t, true) })
		a.sleep(a.For)
		a.stage.Directory.ChangeTrouble(func(t *plc.Trouble) { set(a, t, false) })
	}}
}
