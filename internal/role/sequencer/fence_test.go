package sequencer

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestMoveIsOrderedAheadOfALaterBatch(t *testing.T) {
	r := newRig(t, Config{HoldInOutage: true})
	for range 5 {
		r.directory.publish(alice, oldHost)
		require.Equal(t, model.Sequenced, <-r.send())
		r.directory.publish(alice, newHost)
		require.Equal(t, model.WrongHost, <-r.send())
	}
}

func TestMoveDuringAStopIsLearntBeforeAnythingIsRelayed(t *testing.T) {
	r := newRig(t, Config{HoldInOutage: true})
	require.Equal(t, model.Sequenced, <-r.send())
	r.stop()
	r.directory.publish(alice, newHost)
	r.start()
	require.Equal(t, model.WrongHost, <-r.send())
}

func TestKnownAccountsFlowThroughAnOutageAndAreCheckedAfterIt(t *testing.T) {
	r := newRig(t, Config{})
	r.directory.do(func() { r.directory.down = true })
	r.directory.publish(alice, newHost)
	require.Equal(t, model.Sequenced, <-r.send())
	require.Contains(t, r.pulse().DirectoryProblem, "503")
	require.False(t, r.pulse().Held)
	_, err := try(r, control.Lookup, bob.DID)
	require.ErrorIs(t, err, control.ErrDirectoryUnavailable)

	r.directory.do(func() { r.directory.down = false })
	r.eventually(func() bool { return r.pulse().DirectoryProblem == "" })
	require.Equal(t, model.WrongHost, <-r.send())
	call(r, control.GetHost, newHost)
}

func TestOutageEndsForADirectoryThatIsOnlyFarAway(t *testing.T) {
	r := newRig(t, Config{})
	r.directory.do(func() { r.directory.down = true })
	r.eventually(func() bool { return r.pulse().DirectoryProblem != "" })
	r.directory.do(func() { r.directory.down, r.directory.pollDelay = false, promptTrip })
	r.eventually(func() bool { return r.pulse().DirectoryProblem == "" })
}

func TestHoldStopsTheFeedForAnOutage(t *testing.T) {
	r := newRig(t, Config{HoldInOutage: true})
	r.directory.do(func() { r.directory.down = true })
	r.directory.publish(alice, newHost)
	verdict := r.send()
	r.eventually(func() bool { return r.pulse().Held })
	require.Empty(t, verdict)
	r.directory.do(func() { r.directory.down = false })
	require.Equal(t, model.WrongHost, <-verdict)
}

func TestDirectoryLagAcceptsAnEarlierRoundTrip(t *testing.T) {
	r := newRig(t, Config{HoldInOutage: true, DirectoryLag: time.Hour})
	require.Equal(t, model.Sequenced, <-r.send())
	r.directory.do(func() { r.directory.down = true })
	require.Equal(t, model.Sequenced, <-r.send())
}

func TestOwnStallIsNoOutage(t *testing.T) {
	r := newRig(t, Config{})
	require.Equal(t, model.Sequenced, <-r.send())
	r.diskFull.Store(true)
	r.directory.publish(alice, oldHost)
	require.NoError(t, r.office.Load().fence.feed.Sync(t.Context()))
	r.directory.do(func() {
		for range changesInFlight {
			r.directory.feed = append(r.directory.feed, fmt.Sprintf(`{"seq":%d,"did":"did:plc:gone"}`, len(r.directory.feed)+1))
		}
	})
	r.directory.publish(alice, newHost)
	verdict := r.send()
	r.eventually(r.office.Load().identities.heldUp.Load)
	time.Sleep(2 * outageAfter)
	r.diskFull.Store(false)
	require.Equal(t, model.WrongHost, <-verdict)
}

func TestLookupDoesNotUndoAChangeThatOvertookIt(t *testing.T) {
	r := newRig(t, Config{})
	feed := r.office.Load().fence.feed
	r.directory.cache(bob, oldHost)
	r.directory.do(func() {
		r.directory.beforeAnswer = sync.OnceFunc(func() {
			r.directory.publish(bob, newHost)
			_ = feed.Sync(t.Context())
		})
	})
	require.Equal(t, newHost, call(r, control.Lookup, bob.DID).Host)
	require.Equal(t, newHost, call(r, control.Identities, []string{bob.DID})[0].Identity.Host)
}

func TestCachedLookupDoesNotUndoAMoveUnderAnyLeader(t *testing.T) {
	r := newRig(t, Config{})
	r.directory.publish(alice, newHost)
	r.directory.cache(alice, oldHost)
	r.eventually(func() bool { return r.hostOfAlice() == newHost })
	for range 2 {
		require.Equal(t, newHost, call(r, control.Lookup, alice.DID).Host)
		require.Equal(t, newHost, r.hostOfAlice())
		r.restart()
	}
}
