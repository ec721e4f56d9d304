package sequencer

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestMoveIsOrderedAheadOfALaterBatch(t *testing.T) {
	r := newRig(t, Config{})
	for range 5 {
		r.directory.publish(alice, oldHost)
		require.Equal(t, model.Sequenced, <-r.send())
		r.directory.publish(alice, newHost)
		require.Equal(t, model.WrongHost, <-r.send())
	}
}

func TestMoveDuringAStopIsLearntBeforeAnythingIsRelayed(t *testing.T) {
	r := newRig(t, Config{})
	require.Equal(t, model.Sequenced, <-r.send())
	r.stop()
	r.directory.publish(alice, newHost)
	r.start()
	require.Equal(t, model.WrongHost, <-r.send())
}

func TestKnownAccountsFlowThroughAnOutageAndAreCheckedAfterIt(t *testing.T) {
	r := newRig(t, Config{FlowInOutage: true})
	r.readFeed()
	r.directory.do(func() { r.directory.down = true })
	r.directory.publish(alice, newHost)
	require.Equal(t, model.Sequenced, <-r.send())
	require.Contains(t, r.beatReply().DirectoryProblem, "503")
	require.False(t, r.beatReply().Halted)
	_, err := try(r, control.Lookup, bob.DID)
	require.ErrorIs(t, err, control.ErrDirectoryUnavailable)

	r.directory.do(func() { r.directory.down = false })
	r.eventually(func() bool { return r.beatReply().DirectoryProblem == "" })
	require.Equal(t, model.WrongHost, <-r.send())
	r.eventually(func() bool { _, err := try(r, control.GetHost, newHost); return err == nil })
}

func TestAnAccountThatAnotherHostSpokeForDoesNotFlow(t *testing.T) {
	r := newRigWith(t, Config{FlowInOutage: true}, func(d *fakeDirectory) { d.publish(alice, oldHost) })
	r.readFeed()
	r.directory.do(func() { r.directory.down = true })
	verdict := r.send()
	call(r, control.Dispute, []string{alice.DID})
	require.Equal(t, model.WrongHost, <-verdict)
	require.NotZero(t, r.account(alice).Mark)
	require.Zero(t, r.stored(alice).Fresh)
	require.True(t, r.beatReply().Unfollowed)

	r.directory.do(func() { r.directory.down = false })
	r.eventually(func() bool { return r.stored(alice).Fresh > 0 })
	require.Equal(t, model.Sequenced, <-r.send())
}

func TestHoldStopsTheFeedForAnOutage(t *testing.T) {
	r := newRig(t, Config{})
	r.directory.do(func() { r.directory.down = true })
	r.directory.publish(alice, newHost)
	verdict := r.send()
	r.eventually(func() bool { return r.beatReply().Halted })
	require.Empty(t, verdict)
	r.directory.do(func() { r.directory.down = false })
	require.Equal(t, model.WrongHost, <-verdict)
}

func TestDirectoryLagAcceptsAnEarlierRoundTrip(t *testing.T) {
	r := newRig(t, Config{DirectoryLag: time.Hour})
	require.Equal(t, model.Sequenced, <-r.send())
	r.directory.do(func() { r.directory.down = true })
	require.Equal(t, model.Sequenced, <-r.send())
}

func TestLookupDoesNotUndoAChangeThatOvertookIt(t *testing.T) {
	r := newRig(t, Config{})
	r.directory.cache(bob, oldHost)
	r.directory.do(func() {
		r.directory.beforeAnswer = sync.OnceFunc(func() {
			r.directory.publish(bob, newHost)
			_ = r.leadership.Load().identities.Gate.Pass(t.Context(), time.Now())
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
