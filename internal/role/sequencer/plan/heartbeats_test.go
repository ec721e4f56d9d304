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
			return Nodes(view, contacts, unheard, nil, new(Judge))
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

func TestASpareTakesTheSeatOfAVoterThatIsStuck(t *testing.T) {
	view, now := cluster(4, 3), time.Unix(1e6, 0)
	h := NewHeartbeats(now)
	seatedAfter := func(d time.Duration, vitals map[model.NodeID]control.Vitals) ids {
		for end := now.Add(d); now.Before(end); now = now.Add(100 * ms) {
			for _, n := range view.Nodes {
				h.Record(&control.Heartbeat{Node: n, Clock: now, Vitals: vitals[n.ID]}, now)
			}
		}
		contacts, _ := h.All(now)
		return listed(Voters(view, nil, Ailing(contacts, 30*time.Second)...))
	}
	stuck := map[model.NodeID]control.Vitals{2: {Stuck: "its disk does not take the log"}}
	require.ElementsMatch(t, ids{1, 2, 3}, seatedAfter(20*time.Second, stuck))
	require.ElementsMatch(t, ids{1, 3, 4}, seatedAfter(20*time.Second, stuck))
	stuck[4] = control.Vitals{Short: true}
	require.ElementsMatch(t, ids{1, 2, 3}, seatedAfter(time.Minute, stuck), "the spare is no better")
}

func TestAVotersAbsenceIsNoAilment(t *testing.T) {
	view, now := cluster(1, 1), time.Unix(1e6, 0)
	h := NewHeartbeats(now)
	ailingAfter := func(d time.Duration, beat *control.Heartbeat) ids {
		for end := now.Add(d); now.Before(end); now = now.Add(100 * ms) {
			if h.All(now); beat != nil {
				beat.Node, beat.Clock = view.Nodes[0], now
				h.Record(beat, now)
			}
		}
		contacts, _ := h.All(now)
		return Ailing(contacts, 30*time.Second)
	}
	stuck := &control.Heartbeat{Vitals: control.Vitals{Stuck: "it is recovering"}}
	ailingAfter(time.Second, new(control.Heartbeat))
	ailingAfter(time.Minute, nil)
	require.Empty(t, ailingAfter(20*time.Second, stuck))
	ailingAfter(time.Minute, nil)
	require.Equal(t, ids{1}, ailingAfter(20*time.Second, stuck), "a restart does not hide one")
}

// Q15.
func TestASoundSpareIsSeatedBeforeADemotedOne(t *testing.T) {
	view, lost := cluster(7, 5), map[model.NodeID]bool{1: true}
	view.Nodes[1].Degraded, view.Nodes[5].Degraded = slowDisk, slowLinks
	require.ElementsMatch(t, ids{2, 3, 4, 5, 7}, listed(Voters(view, lost)))
	view.Nodes[6].Down = true
	require.ElementsMatch(t, ids{2, 3, 4, 5, 6}, listed(Voters(view, lost)))
}

// Q55.
func TestSparesThatDoNotAnswerAreTriedInTurn(t *testing.T) {
	view, lost := cluster(7, 5), map[model.NodeID]bool{1: true}
	var passed PassedOver
	chosen := func(deaf ...model.NodeID) model.NodeID { return Voters(passed.Mark(view, deaf), lost)[4].ID }
	require.Equal(t, ids{6, 7, 7, 7, 6, 7}, ids{chosen(), chosen(6), chosen(6), chosen(), chosen(7), chosen(6)})
}

// G14.
func TestASpareTakesTheSeatOfAVoterThatDoesNotAnswerItsLeader(t *testing.T) {
	view, now := cluster(4, 3), time.Now()
	var deafness Deafness
	after := func(wait time.Duration, deaf ...model.NodeID) ids {
		now = now.Add(wait)
		return listed(Voters(view, nil, deafness.Lasting(view, deaf, now, time.Minute)...))
	}
	view.Nodes[1].Down = true
	after(0, 2)
	view.Nodes[1].Down = false
	require.ElementsMatch(t, ids{1, 2, 3}, after(time.Hour, 2), "it was away")
	require.ElementsMatch(t, ids{1, 2, 3}, after(time.Minute, 2))
	require.ElementsMatch(t, ids{1, 3, 4}, after(time.Second, 2))
	require.ElementsMatch(t, ids{1, 2, 3}, after(time.Second))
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
