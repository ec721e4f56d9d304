package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
)

func TestALeaderWhoseClockIsAYearFastDatesEventsByItsPeers(t *testing.T) {
	r := newRig(t, Config{})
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
