package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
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
	call(r, control.ConfirmBounds, control.None{})
	require.NoError(r.t, r.office.Load().fence.feed.Sync(r.t.Context()))
	r.age(0)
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
		"a flood of changes": func(r *rig) {
			r.directory.do(func() {
				for n := range 70_000 {
					r.directory.feed = append(r.directory.feed, fmt.Sprintf(`{"seq":%d,"did":"did:plc:%d"}`, len(r.directory.feed)+1, n))
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{HoldInOutage: true})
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
	r.eventually(r.office.Load().fence.inOutage)
	_, err := try(r, control.Lookup, bob.DID)
	require.ErrorIs(t, err, control.ErrDirectoryUnavailable)
	r.directory.cache(bob, newHost)
	r.requireBobAt(newHost)
}

func TestLookupsCountAgainOnceCachesHaveExpired(t *testing.T) {
	r := newRig(t, Config{})
	r.readFeed()
	r.directory.moveBehindACache()
	r.readFeed()
	r.age(2 * time.Minute)
	r.eventually(func() bool { return call(r, control.Lookup, bob.DID).Host == oldHost })
}
