package sequencer

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/test/atptest"
)

var bob = atptest.NewAccount("bob")

// moveBehindACache publishes a move of bob, whom lookups go on placing at the old host.
func (d *fakeDirectory) moveBehindACache() {
	d.publish(bob, newHost)
	d.cache(bob, oldHost)
}

// readFeed returns once all that the directory has published is applied.
func (r *rig) readFeed() {
	r.head()
	require.NoError(r.t, r.leadership.Load().identities.Gate.Pass(r.t.Context(), time.Now()))
	r.age(0)
}

func (r *rig) awaitOutage() {
	r.eventually(func() bool { return strings.Contains(r.beatReply().DirectoryProblem, "503") })
}

func (r *rig) requireBobAt(host string) {
	r.t.Helper()
	require.Equal(r.t, host, call(r, control.Lookup, bob.DID).Host)
	require.Equal(r.t, host, call(r, control.Identities, []string{bob.DID})[0].Identity.Host)
}

func TestCachedLookupDoesNotHideAnUnknownAccountsMove(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"a new leader": (*rig).restart,
		"a first lookup and a new leader": func(r *rig) {
			r.requireBobAt(newHost)
			r.restart()
		},
		"a minute": func(r *rig) { r.age(59 * time.Second) },
		"an hour":  func(r *rig) { r.age(59 * time.Minute) },
		"a flood of changes": func(r *rig) {
			r.directory.do(func() {
				for n := range 70_000 {
					r.directory.feed = append(r.directory.feed, fmt.Sprintf(`{"seq":%d,"did":"did:plc:%d"}`, len(r.directory.feed)+1, n))
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			r.readFeed()
			r.directory.moveBehindACache()
			r.readFeed()
			meanwhile(r)
			r.readFeed()
			r.requireBobAt(newHost)
		})
	}
}

func TestCachedLookupDoesNotHideAMoveFromBeforeTheFirstStart(t *testing.T) {
	r := newRigWith(t, Config{}, (*fakeDirectory).moveBehindACache)
	r.readFeed()
	r.requireBobAt(newHost)
}

func TestMoveIsNotSkippedIfTheFeedIsDownAtTheFirstStart(t *testing.T) {
	r := newRigWith(t, Config{}, func(d *fakeDirectory) { d.feedDown = true })
	r.stop()
	r.directory.publish(alice, newHost)
	r.directory.do(func() { r.directory.feedDown = false })
	r.start()
	r.readFeed()
	require.Equal(t, newHost, r.hostOfAlice())
}

func TestLookupThatContradictsTheFeedInItsOutageIsNoAnswer(t *testing.T) {
	r := newRig(t, Config{})
	r.readFeed()
	r.directory.moveBehindACache()
	r.readFeed()
	r.requireBobAt(newHost)
	r.directory.do(func() { r.directory.feedDown = true })
	r.awaitOutage()
	_, err := try(r, control.Lookup, bob.DID)
	require.ErrorIs(t, err, control.ErrDirectoryUnavailable)
	r.directory.cache(bob, newHost)
	r.requireBobAt(newHost)
}

func TestTheFeedsLastWordAnswersALookupOnlyAfterARoundTrip(t *testing.T) {
	r := newRig(t, Config{})
	r.readFeed()
	for _, host := range []string{newHost, oldHost, newHost} {
		r.directory.publish(bob, host)
		r.requireBobAt(host)
		r.readFeed()
	}
}

func TestLookupsCountAgainOnceCachesHaveExpired(t *testing.T) {
	r := newRig(t, Config{})
	r.readFeed()
	r.directory.moveBehindACache()
	r.readFeed()
	r.age(2 * time.Hour)
	r.eventually(func() bool { return call(r, control.Lookup, bob.DID).Host == oldHost })
}

func (r *rig) stored(a *atptest.Account) control.StoredIdentity {
	return call(r, control.Identities, []string{a.DID})[0]
}

func (r *rig) account(a *atptest.Account) model.Account {
	return call(r, control.Accounts, []string{a.DID})[0]
}

func TestOnlyATombstoneIsAnnouncedAsDeleted(t *testing.T) {
	r := newRig(t, Config{})
	require.Equal(t, model.Sequenced, <-r.send())
	r.directory.do(func() { delete(r.directory.documents, alice.DID) })
	require.Equal(t, model.Unusable, call(r, control.Lookup, alice.DID))
	require.Equal(t, oldHost, r.hostOfAlice())

	r.directory.publish(alice, "no host")
	require.Equal(t, model.WrongHost, <-r.send())
	account := r.account(alice)
	require.Zero(t, account.Status())
	require.Zero(t, account.StatusSeq)

	r.directory.tombstone(alice)
	r.readFeed()
	account = r.account(alice)
	require.Equal(t, "deleted", account.Status().Reason)
	require.NotZero(t, account.StatusSeq)
}

func TestATombstoneThatWasUndoneDuringAStopIsNotAnnounced(t *testing.T) {
	r := newRig(t, Config{})
	require.Equal(t, model.Sequenced, <-r.send())
	r.stop()
	r.directory.tombstone(alice)
	r.directory.publish(alice, oldHost)
	r.start()
	require.Equal(t, model.Sequenced, <-r.send())
	require.Zero(t, r.account(alice).StatusSeq)
}

func TestWithNoFeedNoStoredIdentityServes(t *testing.T) {
	r := newRigWith(t, Config{}, func(d *fakeDirectory) { d.noFeed = true })
	require.Equal(t, model.Sequenced, <-r.send())
	require.Zero(t, r.stored(alice).Fresh)
	require.True(t, r.beatReply().Unfollowed)
	require.Empty(t, r.beatReply().DirectoryProblem)

	finding := model.Finding{Kind: model.StatusDiffers, Basis: r.account(alice).Basis(), Status: model.Status{Inactive: true}}
	r.directory.cache(alice, newHost)
	require.Zero(t, call(r, control.Conclude, finding).HostStatus, "the old host's word was taken")
}

func TestALookupBeginsAfterItWasAskedFor(t *testing.T) {
	r := newRig(t, Config{})
	r.directory.cache(bob, oldHost)
	var requests atomic.Int32
	release := make(chan struct{})
	r.directory.do(func() { r.directory.beforeAnswer = func() { requests.Add(1); <-release } })
	var callers sync.WaitGroup
	callers.Go(func() { _, _ = try(r, control.Lookup, bob.DID) })
	r.eventually(func() bool { return requests.Load() == 1 })
	r.directory.cache(bob, newHost)
	time.AfterFunc(200*time.Millisecond, func() { close(release) }) // by when the second caller is waiting
	require.Equal(t, newHost, call(r, control.Lookup, bob.DID).Host)
	callers.Wait()
}

func TestImportRunsBesideTheFeedAndReplacesNothingNewer(t *testing.T) {
	carol, held := atptest.NewAccount("carol"), make(chan struct{})
	r := newRigWith(t, Config{MirrorDirectory: true}, func(d *fakeDirectory) {
		d.age = model.ReplayWindow + time.Hour
		d.publish(alice, newHost)
		d.tombstone(alice)
		d.publish(bob, oldHost)
		d.publish(carol, oldHost)
		for n := range 2000 {
			d.feed = append(d.feed, fmt.Sprintf(`{"seq":%d,"did":"did:plc:%d","createdAt":%q}`, len(d.feed)+1, n, time.Now().Add(-d.age).Format(time.RFC3339)))
		}
		d.publish(alice, oldHost)
		d.publish(bob, newHost)
		d.age, d.pageLimit, d.holdAfter, d.held = 0, 1000, "1000", held
	})
	require.Equal(t, model.Sequenced, <-r.send())
	r.eventually(func() bool { return r.state.Summary().Import.Cursor != "" })
	require.Zero(t, r.stored(bob), "an old operation is shown")
	r.directory.tombstone(carol)
	require.Equal(t, model.Sequenced, <-r.send())

	close(held)
	r.eventually(func() bool { return r.stored(bob).Fresh > 0 })
	require.Equal(t, newHost, r.stored(bob).Identity.Host)
	require.Zero(t, r.stored(carol).Identity)
	require.Zero(t, r.account(alice).StatusSeq)
	require.Zero(t, r.account(alice).Mark)
}

func TestAChangeThatALookupShowsFirstIsAnnouncedOnce(t *testing.T) {
	for name, c := range map[string]struct {
		laterOps int
		elects   bool
	}{"alone": {}, "with a new handle behind it": {laterOps: 1}, "by two leaders": {elects: true}, "by two leaders, with a new handle": {1, true}} {
		t.Run(name, func(t *testing.T) {
			laterOps := c.laterOps
			r := newRig(t, Config{})
			require.Equal(t, model.Sequenced, <-r.send())
			r.age(2 * time.Hour)
			r.directory.do(func() { r.directory.feedDown = true })
			r.awaitOutage()
			r.directory.publish(alice, newHost)
			require.Equal(t, newHost, call(r, control.Lookup, alice.DID).Host)
			require.True(t, r.account(alice).OwesIdentity)
			r.age(time.Minute)
			if c.elects {
				r.restart()
			}
			told := len(r.orderLog())
			for range laterOps {
				r.directory.publish(alice, newHost)
			}
			r.directory.do(func() { r.directory.feedDown = false })
			r.readFeed()
			r.age(time.Minute)
			require.Len(t, r.orderLog(), told+laterOps)
		})
	}
}

func TestUnderFlowALookupShowsAMoveWhileTheFeedIsAway(t *testing.T) {
	r := newRig(t, Config{FlowInOutage: true})
	r.readFeed()
	r.directory.publish(bob, oldHost)
	r.readFeed()
	r.requireBobAt(oldHost)
	r.directory.do(func() { r.directory.feedDown = true })
	r.awaitOutage()
	r.directory.publish(bob, newHost)
	_, err := try(r, control.Lookup, bob.DID)
	require.ErrorIs(t, err, control.ErrDirectoryUnavailable, "a cache may still have an older answer")

	r.backdate(bob.DID, 2*time.Minute)
	for range 2 {
		require.Equal(t, newHost, call(r, control.Lookup, bob.DID).Host)
	}
}

func TestTheFeedsReturnUndoesAStaleAnswerThatFlowed(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){"under the same leader": func(*rig) {}, "under the next": (*rig).restart} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{FlowInOutage: true})
			r.readFeed()
			r.directory.moveBehindACache()
			r.readFeed()
			r.requireBobAt(newHost)
			r.directory.do(func() { r.directory.feedDown = true })
			r.awaitOutage()
			r.backdate(bob.DID, 2*time.Minute)
			require.Equal(t, oldHost, call(r, control.Lookup, bob.DID).Host)
			meanwhile(r)
			r.directory.do(func() { r.directory.feedDown = false })
			r.eventually(func() bool { return r.account(bob).Identity.Host == newHost })
		})
	}
}

// backdate has an account's identity resolved so long ago.
func (r *rig) backdate(did string, age time.Duration) {
	stored, err := r.state.Accounts([]string{did})
	require.NoError(r.t, err)
	earlier := &state.Command{At: time.Now().Add(-age), Identities: &state.Identities{Changes: []state.IdentityChange{{DID: did, Identity: stored[0].Identity}}}}
	require.NoError(r.t, r.leadership.Load().Raft.Propose(earlier.Encode(), earlier).Wait(r.t.Context()))
}
