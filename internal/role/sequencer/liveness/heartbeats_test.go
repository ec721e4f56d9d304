package liveness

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
	require.True(t, after(150*ms, 25*ms, func() { h.Refused("a", now) }).alive(), "its next heartbeat is not late yet")
	beat(0, false)
	require.True(t, after(250*ms, 25*ms, idle).alive())
	h.Refused("a", now)
	require.False(t, after(0, 0, idle).alive())
	beat(0, false)
	require.True(t, after(0, 0, idle).alive())
}

func TestANewLeaderDeclaresNobodyDownOnOldHeartbeats(t *testing.T) {
	view := &model.View{Nodes: []model.Node{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}}
	for name, c := range map[string]struct {
		unheard time.Duration
		begin   func(*Heartbeats, time.Time)
	}{
		"it was a spare": {time.Second, (*Heartbeats).Reset},
		"it was cut off": {time.Minute, func(h *Heartbeats, now time.Time) { h.BeginTerm(view, now) }},
	} {
		now := time.Unix(1e6, 0)
		h := NewHeartbeats(now)
		downAfter := func(d time.Duration) []model.Node {
			for end := now.Add(d); now.Before(end); now = now.Add(25 * ms) {
				h.Record(&control.Heartbeat{Node: view.Nodes[0], Clock: now}, now)
			}
			contacts, unheard := h.All(now)
			return verdicts(view, contacts, unheard, nil, new(Judge))
		}
		h.Record(&control.Heartbeat{Node: view.Nodes[1], Clock: now}, now)
		require.NotEmpty(t, downAfter(c.unheard), name)
		c.begin(h, now)
		require.Empty(t, downAfter(time.Second), name)
		require.Len(t, downAfter(startGrace), 2, name)
	}
}

func TestANewLeaderKnowsAtOnceThatTheLastOneIsGone(t *testing.T) {
	now, old := time.Unix(1e6, 0), model.Node{ID: 1, Addr: "a"}
	h := NewHeartbeats(now)
	h.Record(&control.Heartbeat{Node: old, Clock: now}, now)
	for end := now.Add(time.Second); now.Before(end); now = now.Add(25 * ms) {
		h.All(now)
	}
	h.BeginTerm(&model.View{Nodes: []model.Node{old}}, now)
	contacts, _ := h.All(now)
	require.Equal(t, time.Second, contacts[1].Silence)
}

func TestAVoterThatLeadsJustAfterItsSeatingSoonKnowsWhoIsCutOff(t *testing.T) {
	view, now := &model.View{Nodes: []model.Node{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}}}, time.Unix(1e6, 0)
	h := NewHeartbeats(now)
	during := func(d time.Duration, step func()) []model.Node {
		for end := now.Add(d); now.Before(end); now = now.Add(25 * ms) {
			step()
		}
		contacts, unheard := h.All(now)
		return verdicts(view, contacts, unheard, nil, new(Judge))
	}
	ownBeat := func() { h.Record(&control.Heartbeat{Node: view.Nodes[0], Clock: now}, now) }
	during(time.Minute, func() { h.Reset(now) })
	require.Empty(t, during(DownAfter, ownBeat))
	h.BeginTerm(view, now)
	require.Equal(t, []model.Node{{ID: 2, Addr: "b", Down: true}}, during(250*ms, ownBeat))
}

func TestAVotersAbsenceIsNoAilment(t *testing.T) {
	view, now := cluster(1, 1), time.Unix(1e6, 0)
	h := NewHeartbeats(now)
	ailingAfter := func(d time.Duration, beat *control.Heartbeat) bool {
		for end := now.Add(d); now.Before(end); now = now.Add(100 * ms) {
			if h.All(now); beat != nil {
				beat.Node, beat.Clock = view.Nodes[0], now
				h.Record(beat, now)
			}
		}
		contacts, _ := h.All(now)
		return contacts[1].Ailing > 30*time.Second
	}
	stuck := &control.Heartbeat{Vitals: control.Vitals{Stuck: "it is recovering"}}
	ailingAfter(time.Second, new(control.Heartbeat))
	ailingAfter(time.Minute, nil)
	require.False(t, ailingAfter(20*time.Second, stuck))
	ailingAfter(time.Minute, nil)
	require.True(t, ailingAfter(20*time.Second, stuck), "a restart does not hide one")
}

func TestANewNodesMessagesDoNotReviveTheLastOneAtItsAddress(t *testing.T) {
	now := time.Now()
	h := NewHeartbeats(now)
	h.Record(&control.Heartbeat{Node: model.Node{ID: 1, Addr: "a"}}, now)
	for step := range 15 {
		now = now.Add(100 * time.Millisecond)
		if step >= 7 {
			h.Hear("a", now)
		}
		if step >= 9 {
			h.Record(&control.Heartbeat{Node: model.Node{ID: 2, Addr: "a"}}, now)
		}
		contacts, _ := h.All(now)
		require.Equal(t, step < 6, contacts[1].alive(), "at step %d", step)
	}
}
