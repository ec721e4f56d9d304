package sequencer

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
)

// awaitHold returns once the node says that it waits for something, and requires that it serves nothing.
func (r *rig) awaitHold(text string) {
	r.t.Helper()
	r.eventually(func() bool { waits := r.Holds.Shown(); return waits != nil && strings.Contains(waits.Error(), text) })
	require.Nil(r.t, r.leadership.Load())
}

// head waits for a leader that has made its jump.
func (r *rig) head() model.Seq {
	r.eventually(func() bool { return !call(r, control.ConfirmBounds, control.None{}).Provisional })
	return call(r, control.ConfirmBounds, control.None{}).Head
}

func (r *rig) requireDatedAt(truth func() time.Time) {
	r.t.Helper()
	head := r.head()
	require.Equal(r.t, model.Sequenced, <-r.send())
	records := call(r, control.ReadOrder, control.OrderRequest{After: head}).Records
	require.WithinDuration(r.t, truth(), time.UnixMicro(records[0].Micros), time.Minute)
}

// hostsWith gives hosts a clock, which they show while tells is set.
func hostsWith(truth func() time.Time, tells *atomic.Bool) Config {
	return Config{FlowInOutage: true, DateOfHost: func(context.Context, string) (time.Time, error) {
		if !tells.Load() {
			return time.Time{}, outbound.ErrNoDate
		}
		return truth(), nil
	}}
}

func TestALeaderWhoseClockIsSecondsBehindTheLastJumpAddsNoStride(t *testing.T) {
	r := newRig(t, Config{})
	ahead := plan.Resume(r.state.Summary(), 0, false, time.Now().Add(3*time.Second))
	_, err := r.leadership.Load().Commit(t.Context(), ahead)
	require.NoError(t, err)
	r.restart()
	require.Greater(t, r.head(), ahead.FirstSeq-1)
	require.Less(t, r.head(), ahead.FirstSeq+time.Hour.Microseconds())
}

func TestOnlyAnOperatorLetsTheSeqRunAheadOfTheTime(t *testing.T) {
	r := newRig(t, Config{})
	ahead := plan.Resume(r.state.Summary(), 0, false, time.Now().Add(time.Hour))
	_, err := r.leadership.Load().Commit(t.Context(), ahead)
	require.NoError(t, err)
	r.restart()
	r.awaitHold("the seq is ahead of the time until")
	_, err = r.Holds.Skip("seq-ahead")
	require.NoError(t, err)
	require.Greater(t, r.head(), ahead.FirstSeq)
}

// N92. It is the outside that is shifted here, which the node cannot tell from its own clock being wrong.
func TestAWrongClockMakesNoJumpAndDatesNothing(t *testing.T) {
	for name, shift := range map[string]time.Duration{"slow": 10 * time.Minute, "fast": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			truth := func() time.Time { return time.Now().Add(shift) }
			var hostsTell atomic.Bool
			hostsTell.Store(true)
			r := newRigWith(t, hostsWith(truth, &hostsTell), func(d *fakeDirectory) { d.date = truth })
			r.requireDatedAt(truth)
			r.eventually(r.Control.ClockIsWrong)
			head := r.head()

			r.directory.do(func() { r.directory.cut = true })
			r.restart()
			r.awaitHold("the time is not proved")
			require.Equal(t, head, r.state.Summary().Head)

			r.directory.do(func() { r.directory.cut = false })
			require.InDelta(t, model.SeqAt(truth()), r.head(), float64(time.Minute.Microseconds()))
			r.requireDatedAt(truth)
		})
	}
}

func TestAHostOrAnOperatorBearsOutTheClockWhileTheDirectoryIsAway(t *testing.T) {
	var hostsTell atomic.Bool
	r := newRig(t, hostsWith(time.Now, &hostsTell))
	r.directory.do(func() { r.directory.cut = true })
	for _, bearOut := range []func(){func() { _, err := r.Holds.Skip(""); require.NoError(t, err) }, func() { hostsTell.Store(true) }} {
		r.restart()
		r.awaitHold("the time is not proved")
		bearOut()
		r.requireDatedAt(time.Now)
	}
}

// R133.
func TestTheDirectoryAloneSetsNoTime(t *testing.T) {
	var hostsTell atomic.Bool
	r := newRig(t, hostsWith(time.Now, &hostsTell))
	r.requireDatedAt(time.Now)
	r.directory.do(func() { r.directory.date = func() time.Time { return time.Now().Add(time.Hour) } })
	for _, tell := range []bool{false, true} {
		hostsTell.Store(tell)
		r.leadership.Load().clock.Prove(time.Now())
		r.Control.CheckTimeFor(t.Context(), time.Now().Add(45*time.Minute))
		require.WithinDuration(t, time.Now(), r.Control.Now(), time.Minute)
	}
}

// Q53.
func TestAClockCountsAloneOnlyWhereNobodyHasEverToldTheTime(t *testing.T) {
	dateless := func() time.Time { return time.Time{} }
	r := newRigWith(t, hostsWith(time.Now, new(atomic.Bool)), func(d *fakeDirectory) { d.date = dateless })
	r.restart()
	r.requireDatedAt(time.Now)

	r.directory.do(func() { r.directory.date = time.Now })
	r.leadership.Load().clock.Prove(time.Now())
	r.eventually(func() bool { return r.state.Summary().Clocks.Micros != 0 })
	r.directory.do(func() { r.directory.date = dateless })
	r.restart()
	r.awaitHold("the time is not proved")
}
