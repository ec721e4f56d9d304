package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestWhichClockCounts(t *testing.T) {
	now := time.Now()
	right := now.Round(0)
	slow, fast, longAgo := right.Add(-10*time.Minute), right.Add(time.Hour), right.Add(-24*time.Hour)
	steady := func(t time.Time) Face { return Face{Wall: t, Believed: t} }
	logged := longAgo
	show := func(own Face, peers ...Face) func(*Clock) {
		return func(c *Clock) { c.Observe(own, append(peers, own), logged, now) }
	}
	hear := func(own time.Time, peers ...time.Time) func(*Clock) {
		var faces []Face
		for _, peer := range peers {
			faces = append(faces, steady(peer))
		}
		return show(steady(own), faces...)
	}
	consult := func(directory time.Time, hosts ...time.Time) func(*Clock) {
		return func(c *Clock) {
			if c.Doubts(now) {
				c.Consult(directory, hosts, now)
			}
		}
	}
	justLogged := func(*Clock) { logged = right }
	putRight, leapt := Face{Wall: right, Believed: slow}, Face{Wall: fast, Believed: right}
	for name, steps := range map[string][]func(*Clock){
		"most, over the leader's":                          {hear(fast, right, right)},
		"most, over the directory's":                       {hear(right, right), consult(fast), hear(right, right)},
		"the one that most bore out":                       {hear(right, right, slow), hear(right, slow)},
		"also if the leader's is the other":                {hear(slow, right, right), hear(slow, right)},
		"the directory's, over a slow one":                 {hear(slow), consult(right), hear(slow)},
		"the directory's, over a fast one":                 {hear(fast), consult(right), hear(fast)},
		"the directory's, of two":                          {hear(slow, right), consult(right), hear(slow, right)},
		"the node's and a host's, over the directory's":    {hear(right), consult(fast), consult(fast, right), hear(right)},
		"the node's, if the directory's is before the log": {justLogged, hear(right), consult(slow), hear(right)},
		"the directory's and a host's, even so":            {func(*Clock) { logged = fast }, hear(fast), consult(right, right), hear(fast)},
		"the proved one, over a later leap":                {hear(right), consult(right), hear(fast), consult(right), hear(fast)},
		"also if all leap":                                 {hear(right, right), show(leapt, leapt), consult(right), show(leapt, leapt)},
		"and if the directory does too":                    {hear(right), consult(right), hear(slow), consult(fast), hear(slow)},
		"a directory that has been put right":              {hear(right), consult(slow), consult(right), hear(right)},
		"clocks that have all been put right":              {hear(slow, slow), show(putRight, putRight), consult(right), show(putRight, putRight)},
		"also if the leader's has not":                     {hear(slow, slow, slow), show(steady(slow), putRight, putRight), consult(right), show(steady(slow), putRight, putRight)},
		"with nothing to go by, the earlier":               {hear(fast, right)},
		"but none that is before the last event":           {justLogged, hear(slow, right)},
		"or known to be bad":                               {show(steady(right), Face{slow, slow, true})},
	} {
		logged = longAgo
		var c Clock
		for _, step := range steps {
			step(&c)
		}
		require.Equal(t, right.Add(time.Second), c.Now(now.Add(time.Second)), name)
	}
}

func TestAClockStaysKnownAsBadWhileTooFewAreHeardToSay(t *testing.T) {
	view, now := cluster(3, 0), time.Now()
	view.Nodes[1].BadClock, view.Nodes[2].Down = true, true
	h := NewHeartbeats(now)
	verdicts := func(skew time.Duration) []model.Node {
		h.Record(&control.Heartbeat{Node: view.Nodes[0], Clock: now}, now)
		h.Record(&control.Heartbeat{Node: view.Nodes[1], Clock: now.Add(skew)}, now)
		contacts, unheard := h.All(now)
		return Nodes(view, contacts, unheard, nil, new(Judge))
	}
	require.Empty(t, verdicts(-10*time.Minute))
	require.Equal(t, 1, model.Count(h.Clocks(view, now), func(face Face) bool { return face.Bad }))
	require.False(t, verdicts(0)[0].BadClock)
}

func TestATimeIsNoLongerProvedOnceTheClocksThatBoreItOutHaveLeapt(t *testing.T) {
	now := time.Now()
	right, slow := now.Round(0), now.Round(0).Add(-time.Hour)
	booted, putRight, late := Face{Wall: slow, Believed: slow}, Face{Wall: right, Believed: slow}, Face{Wall: right, Believed: right}
	var c Clock
	c.Observe(booted, []Face{booted, booted}, time.Time{}, now)
	require.True(t, c.Proved(now))
	c.Observe(putRight, []Face{putRight, putRight, late}, time.Time{}, now)
	require.False(t, c.Proved(now))
	c.Consult(right, nil, now)
	require.Equal(t, right, c.Now(now))
	require.True(t, c.Proved(now))

	var lone Clock
	lone.Observe(booted, []Face{booted}, time.Time{}, now)
	lone.Consult(right, nil, now)
	require.True(t, lone.Proved(now), "the directory has been weighed against this clock")
}

func TestHalfOfTheNodesCannotOutvoteTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		members int
		fast    []model.NodeID
		right   []model.NodeID
	}{
		"two of four":                     {4, []model.NodeID{1, 2}, []model.NodeID{3, 4}},
		"two of five, while one restarts": {5, []model.NodeID{1, 2}, []model.NodeID{3, 4}},
		"two of five, while two restart":  {5, []model.NodeID{1, 2}, []model.NodeID{3}},
		"one of three, under a second id": {3, []model.NodeID{1, 4}, []model.NodeID{2, 3}},
	} {
		view, now := cluster(c.members, 0), time.Now()
		right, h := now.Round(0), NewHeartbeats(now)
		for _, id := range c.fast {
			if c.members != 4 && int(id) <= c.members {
				view.Nodes[id-1].BadClock = true
			}
			h.Record(&control.Heartbeat{Node: model.Node{ID: id}, Clock: right.Add(time.Hour)}, now)
		}
		for _, id := range c.right {
			h.Record(&control.Heartbeat{Node: model.Node{ID: id}, Clock: right}, now)
		}
		contacts, unheard := h.All(now)
		for _, n := range Nodes(view, contacts, unheard, nil, new(Judge)) {
			require.False(t, n.BadClock && slices.Contains(c.right, n.ID), name)
		}
		var clock Clock
		clock.Observe(Face{Wall: right, Believed: right}, h.Clocks(view, now), time.Time{}, now)
		require.Equal(t, right, clock.Now(now), name)
		require.True(t, clock.Doubts(now), name)
	}
}

func TestALoneNodeWhoseClocksHaveStoodStillLearnsTheTime(t *testing.T) {
	var c Clock
	began := time.Now()
	look := func(after, lost time.Duration) time.Duration {
		now := began.Add(after)
		own, truth := Face{Wall: now.Round(0), Believed: now.Round(0)}, now.Round(0).Add(lost)
		if c.Observe(own, []Face{own}, time.Time{}, now); c.Doubts(now) {
			c.Consult(truth, []time.Time{truth}, now)
		}
		return truth.Sub(c.Now(now))
	}
	require.Zero(t, look(0, 0))
	require.False(t, c.Doubts(began.Add(time.Second)))
	require.Zero(t, look(time.Minute, 10*time.Minute))
}

func TestHeartbeatsThatWaitedThroughAPauseDoNotSetTheTime(t *testing.T) {
	view, began := cluster(3, 0), time.Now()
	h := NewHeartbeats(began)
	var c Clock
	// hear returns how slow the cluster's time is, after heartbeats whose clocks are behind.
	hear := func(at, behind time.Duration) time.Duration {
		now := began.Add(at)
		right := now.Round(0)
		h.Record(&control.Heartbeat{Node: view.Nodes[0], Clock: right}, now)
		for _, n := range view.Nodes[1:] {
			h.Record(&control.Heartbeat{Node: n, Clock: right.Add(-behind)}, now)
		}
		c.Observe(Face{Wall: right, Believed: right}, h.Clocks(view, now), time.Time{}, now)
		return right.Sub(c.Now(now))
	}
	const pause = 6 * time.Minute
	require.Zero(t, hear(0, 0))
	for at := pause; at < pause+10*time.Second; at += 100 * ms {
		require.Zero(t, hear(at, at-(at-pause)/10), "those of the pause's first second trickle in")
		contacts, unheard := h.All(began.Add(at))
		require.Empty(t, Nodes(view, contacts, unheard, nil, new(Judge)))
	}
	require.Zero(t, hear(pause+time.Minute, 0))

	var slow time.Duration
	for at := time.Hour; at < time.Hour+5*time.Second; at += 100 * ms {
		slow = hear(at, pause)
	}
	require.Equal(t, pause, slow, "clocks that stay behind are behind")
}
