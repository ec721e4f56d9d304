package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestWhatCountsAsSilence(t *testing.T) {
	now := time.Unix(1e6, 0)
	h := NewHeartbeats(now)
	beat := func(age time.Duration, resting bool) {
		h.Record(&control.Heartbeat{Node: model.Node{ID: 1, Addr: "a", Resting: resting}, Clock: now.Add(-age)}, now)
	}
	after := func(d, step time.Duration, each func()) Contact {
		for end := now.Add(d); now.Before(end); each() {
			now = now.Add(step)
			h.All(now)
		}
		contacts, _ := h.All(now)
		return contacts[1]
	}
	idle, talk := func() {}, func() { h.Hear("a", now) }

	beat(0, true)
	beat(100*ms, false)
	require.True(t, after(0, 0, idle).Node.Resting, "a heartbeat that was overtaken is dropped")
	require.True(t, after(time.Minute, time.Minute, idle).alive(), "this process's own stall is not")
	require.False(t, after(DownAfter, 25*ms, idle).alive())

	beat(time.Hour, false)
	require.Zero(t, after(time.Second, 25*ms, talk).Silence, "any message is life")
	require.False(t, after(2*time.Second, 25*ms, talk).alive(), "but not for ever")

	beat(0, false)
	require.True(t, after(250*ms, 25*ms, idle).MayBeGone())
	h.Refused("a", now)
	require.False(t, after(0, 0, idle).alive())
	beat(0, false)
	require.True(t, after(0, 0, idle).alive())
}
