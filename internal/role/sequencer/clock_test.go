package sequencer

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
)

func TestALeaderWhoseClockIsAYearFastDatesEventsByItsPeers(t *testing.T) {
	r := newRigWith(t, Config{}, func(d *fakeDirectory) { d.date = func() time.Time { return time.Time{} } })
	// A node that is known to have a bad clock is given no host, but keeps one that nobody else can take.
	r.eventually(func() bool { return call(r, control.GetHost, oldHost).Node != 0 })
	truth := func() time.Time { return time.Now().AddDate(-1, 0, 0) }
	beat := func() {
		r.Beat(&control.Heartbeat{Node: model.Node{ID: 2, Addr: "b:1", Roles: model.Edge}, Clock: truth()})
		r.Beat(&control.Heartbeat{Node: model.Node{ID: 3, Addr: "c:1", Roles: model.Edge}, Clock: truth()})
	}
	for until := time.Now().Add(tickInterval); time.Now().Before(until); time.Sleep(control.HeartbeatInterval) {
		beat()
	}
	require.Equal(t, model.Sequenced, <-r.send())
	records := call(r, control.ReadOrder, control.OrderRequest{}).Records
	require.WithinDuration(t, truth(), time.UnixMicro(records[len(records)-1].Micros), time.Minute)
}

func TestALeaderWhoseClockIsSecondsBehindTheLastJumpAddsNoStride(t *testing.T) {
	r := newRig(t, Config{})
	ahead := plan.Resume(r.state.Summary(), 0, false, time.Now().Add(3*time.Second))
	_, err := r.leadership.Load().commit(t.Context(), ahead)
	require.NoError(t, err)
	r.restart()
	head := call(r, control.ConfirmBounds, control.None{}).Head
	require.Greater(t, head, ahead.FirstSeq-1)
	require.Less(t, head, ahead.FirstSeq+time.Hour.Microseconds())
}

func TestALeaderWhoseClockIsFastGoesByItsPeersAndTheDirectory(t *testing.T) {
	r := newRig(t, Config{})
	truth := func() time.Time { return time.Now().Add(-time.Hour) }
	r.directory.do(func() { r.directory.date = truth })
	r.eventually(func() bool {
		r.Beat(&control.Heartbeat{Node: model.Node{ID: 2, Addr: "b:1", Roles: model.Edge}, Clock: truth()})
		return model.ClocksAgree(truth(), r.beatReply().Time)
	})
	r.eventually(func() bool { return r.state.Summary().Clocks.Ahead(r.Self.ID) > 59*time.Minute })
}

func TestAClockThatIsKnownToBeBadDatesNothingAfterARestartInAnOutage(t *testing.T) {
	for name, shift := range map[string]time.Duration{"slow": 10 * time.Minute, "fast": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			truth := func() time.Time { return time.Now().Add(shift) }
			var hostsAnswer atomic.Bool
			config := Config{FlowInOutage: true, DateOfHost: func(context.Context, string) (time.Time, error) {
				if !hostsAnswer.Load() {
					return time.Time{}, outbound.ErrNoDate
				}
				return truth(), nil
			}}
			r := newRigWith(t, config, func(d *fakeDirectory) { d.date = truth })
			r.eventually(func() bool { return r.state.Summary().Clocks.Ahead(r.Self.ID) != 0 })
			r.directory.do(func() { r.directory.cut = true })
			r.restart()
			head := call(r, control.ConfirmBounds, control.None{}).Head // so history is served
			require.True(t, r.beatReply().Halted)

			takenDown := make(chan error)
			go func() {
				_, err := try(r, control.Moderate, control.Moderation{Action: control.TakeDownAccount, Subject: "did:web:bob.example.com"})
				takenDown <- err
			}()
			select {
			case err := <-takenDown:
				t.Fatalf("a command that can make an event did not wait: %v", err)
			case <-time.After(2 * dateRetry):
			}
			hostsAnswer.Store(true)
			require.NoError(t, <-takenDown)
			require.Equal(t, model.Sequenced, <-r.send())
			records := call(r, control.ReadOrder, control.OrderRequest{After: head}).Records
			require.WithinDuration(t, truth(), time.UnixMicro(records[0].Micros), time.Minute)
		})
	}
}

// Q53.
func TestAnAnswerWithNoDateExcusesNoBadClock(t *testing.T) {
	r := newRigWith(t, Config{}, func(d *fakeDirectory) { d.date = func() time.Time { return time.Now().Add(-time.Hour) } })
	r.eventually(func() bool { return r.state.Summary().Clocks.Ahead(r.Self.ID) != 0 })
	r.directory.do(func() { r.directory.date = func() time.Time { return time.Time{} } })
	r.restart()
	call(r, control.ConfirmBounds, control.None{})
	require.False(t, r.leadership.Load().mayDate())
}

// Q56.
func TestALeaderThatWaitsForTheTimeSaysSo(t *testing.T) {
	r := newRig(t, Config{})
	_, err := r.leadership.Load().commit(t.Context(), plan.Resume(r.state.Summary(), 0, false, time.Now().Add(time.Hour)))
	require.NoError(t, err)
	r.directory.do(func() { r.directory.cut = true })
	r.restart()
	r.eventually(r.AwaitsTime)
	r.directory.do(func() { r.directory.cut = false })
	call(r, control.ConfirmBounds, control.None{})
	require.False(t, r.AwaitsTime())
}
