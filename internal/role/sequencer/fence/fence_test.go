package fence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/outside/directory"
)

const alice, bob = "did:plc:alice", "did:plc:bob"

type rig struct {
	*Fence
	now time.Time
}

func newRig(policy Policy) *rig {
	r := &rig{Fence: New(policy), now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
	r.pass(time.Second)
	return r
}

func (r *rig) pass(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); {
		r.now = r.now.Add(TickInterval)
		r.Tick(r.now)
	}
}

// trip makes a round trip that takes a time.
func (r *rig) trip(d time.Duration) {
	began := r.now
	r.Observe(directory.Status{Covered: r.feed.Covered, Unanswered: began, Proven: true}, r.now)
	r.pass(d)
	r.Observe(directory.Status{Covered: began, Proven: true}, r.now)
}

func (r *rig) fail(d time.Duration) {
	r.Observe(directory.Status{Covered: r.feed.Covered, Unanswered: r.now, Problem: "down", Proven: r.feed.Proven, Absent: r.feed.Absent}, r.now)
	r.pass(d)
}

func TestOnlyALaterRoundTripAdmits(t *testing.T) {
	for lag, admitted := range map[time.Duration]bool{0: false, time.Second: true} {
		r := newRig(Policy{Lag: lag})
		began := r.now
		r.trip(100 * time.Millisecond)
		require.True(t, r.Admits(began.Add(-time.Nanosecond)))
		require.Equal(t, admitted, r.Admits(began))
		require.False(t, r.Admits(began.Add(lag)))
	}
}

func TestAnOutageHoldsUnlessTheOperatorChoseFlow(t *testing.T) {
	for _, flow := range []bool{false, true} {
		r := newRig(Policy{Flow: flow})
		r.trip(0)
		r.fail(OutageAfter - TickInterval)
		require.True(t, r.CutOff())
		require.False(t, r.Admits(r.now))
		r.pass(time.Hour)
		problem, held := r.Problem()
		require.Equal(t, []any{"down", !flow, flow, false}, []any{problem, held, r.Admits(r.now), r.Current()})

		r.trip(2 * OutageAfter)
		require.True(t, r.InOutage())
		r.trip(CutOffAfter) // a directory that is only far away
		require.True(t, r.Current())
		require.False(t, r.Admits(r.now))
	}
}

func TestASlowFirstPageOrBacklogIsNoOutage(t *testing.T) {
	r := newRig(Policy{Flow: true})
	for _, catchingUp := range []bool{false, true, true} {
		r.Observe(directory.Status{Unanswered: r.now, CatchingUp: catchingUp}, r.now)
		r.pass(backlogPatience - time.Second)
		require.False(t, r.Admits(r.now))
	}
	r.fail(OutageAfter)
	require.True(t, r.Admits(r.now))
	r.Observe(directory.Status{CatchingUp: true}, r.now)
	require.False(t, r.Admits(r.now), "the backlog is read first")
}

func TestOwnPauseIsNoOutage(t *testing.T) {
	r := newRig(Policy{Flow: true})
	r.trip(0)
	r.fail(TickInterval)
	r.now = r.now.Add(time.Minute)
	r.pass(CutOffAfter - TickInterval)
	require.False(t, r.CutOff() || r.Admits(r.now))
}

func TestADisputedAccountWaitsForLookupsInAnOutage(t *testing.T) {
	r := newRig(Policy{Flow: true})
	r.trip(0)
	r.Dispute(alice, r.now)
	require.Equal(t, Followed, r.Trust(alice))
	r.fail(time.Hour)
	require.Equal(t, []Trust{LookUp, Followed}, []Trust{r.Trust(alice), r.Trust(bob)})
	require.Equal(t, []bool{true, false}, []bool{r.Disputes(alice, r.now), r.Disputes(bob, r.now)})
	r.LookedUp(alice)
	require.False(t, r.Disputes(alice, r.now))
	require.Equal(t, LookUp, r.Trust(alice))

	r.trip(0)
	r.pass(disputeMemory)
	require.Empty(t, r.disputes)
}

func TestWithNoFeedEveryEventWaitsForALookup(t *testing.T) {
	for flow, inOutage := range map[bool]Trust{false: LookUp, true: Once} {
		r := newRig(Policy{Flow: flow})
		r.Observe(directory.Status{Covered: r.now, Absent: true}, r.now)
		require.True(t, r.Admits(r.now))
		require.Equal(t, LookUp, r.Trust(alice))
		r.fail(OutageAfter)
		require.Equal(t, inOutage, r.Trust(alice))
		r.trip(0)
		require.Equal(t, LookUp, r.Trust("did:web:alice.example"))
	}
}

func TestALeaderThatTakesOverWaitsNoLongerForAHangingDirectory(t *testing.T) {
	for _, takesOver := range []bool{true, false} {
		r := newRig(Policy{Flow: true, TakesOver: takesOver})
		r.Observe(directory.Status{Unanswered: r.now}, r.now)
		r.pass(OutageAfter)
		problem, halted := r.Problem()
		require.NotEmpty(t, problem)
		require.Equal(t, []bool{takesOver, !takesOver}, []bool{r.Admits(r.now), halted})
	}
}

func TestOnlyARestartedRelayStopsFlowingForTheDirectorysBacklog(t *testing.T) {
	for _, takesOver := range []bool{true, false} {
		r := newRig(Policy{Flow: true, TakesOver: takesOver})
		r.fail(OutageAfter)
		r.Observe(directory.Status{CatchingUp: true}, r.now)
		require.Equal(t, takesOver, r.Admits(r.now))
	}
}

func TestAPauseThatTheDirectoryAsksForSendsTheLeadNowhere(t *testing.T) {
	for _, spared := range []bool{false, true} {
		f, began := New(Policy{}), time.Unix(1e9, 0)
		f.Observe(directory.Status{Unanswered: began, Problem: "refused", Spared: spared}, began)
		for now := began; now.Sub(began) <= 2*OutageAfter; now = now.Add(TickInterval) {
			f.Tick(now)
		}
		require.True(t, f.InOutage())
		require.Equal(t, !spared, f.CutOff())
	}
}
