package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// observe shows a clock the faces of nodes 1, 2 and so on. The first is its own.
func observe(c *Clock, log model.ClockRecord, now time.Time, all ...Face) {
	for i := range all {
		if all[i] != (Face{}) {
			all[i].Node = model.NodeID(i + 1)
		}
	}
	c.Observe(all[0], all, log, now)
}

func steady(t time.Time) Face { return Face{Wall: t, Believed: t} }

func TestWhichClockCounts(t *testing.T) {
	now := time.Now()
	right := now.Round(0)
	slow, fast, longAgo := right.Add(-10*time.Minute), right.Add(time.Hour), right.Add(-24*time.Hour)
	logged, unset := longAgo, time.Unix(100, 0)
	show := func(own Face, peers ...Face) func(*Clock) {
		return func(c *Clock) {
			observe(c, model.ClockRecord{Micros: logged.UnixMicro()}, now, append([]Face{own}, peers...)...)
		}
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
		"or known to be bad":                               {show(steady(right), Face{Wall: slow, Believed: slow, Bad: true})},
		"the directory's, over nodes that are all fast":    {hear(fast, fast, fast), consult(right), hear(fast, fast, fast)},
		"the directory's and a host's, if all are slow":    {hear(slow, slow, slow), consult(right, right), hear(slow, slow, slow)},
		"the directory's, if all are unset":                {func(*Clock) { logged = time.Time{} }, hear(unset, unset), consult(right), hear(unset, unset)},
		"the proved one, over most that come later":        {hear(fast), consult(right), hear(fast, fast, fast)},
		"most and a host's, over a slow directory's":       {hear(right, right), consult(slow), consult(slow, right), hear(right, right)},
		"the one that hosts bear out in an outage":         {hear(slow, right), consult(time.Time{}, right, time.Time{}), hear(slow, right)},
		"and never one that only hosts have":               {hear(right), consult(time.Time{}, fast, fast, fast), hear(right)},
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
	observe(&c, model.ClockRecord{}, now, booted, booted)
	require.False(t, c.Proved(now), "nodes alone prove nothing")
	c.Consult(slow, nil, now)
	require.True(t, c.Proved(now))
	observe(&c, model.ClockRecord{}, now, putRight, putRight, late)
	require.False(t, c.Proved(now))
	c.Consult(right, nil, now)
	require.Equal(t, right, c.Now(now))
	require.True(t, c.Proved(now))

	var lone Clock
	observe(&lone, model.ClockRecord{}, now, booted)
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
		clock.Observe(Face{Node: c.right[0], Wall: right, Believed: right}, h.Clocks(view, now), model.ClockRecord{}, now)
		require.False(t, clock.MostAgree(), name)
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
		if observe(&c, model.ClockRecord{}, now, own); c.Doubts(now) {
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
		c.Observe(Face{Node: view.Nodes[0].ID, Wall: right, Believed: right}, h.Clocks(view, now), model.ClockRecord{}, now)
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

func TestAClockThatWasOverruledDatesNothingInALaterTerm(t *testing.T) {
	now, view := time.Now(), cluster(3, 0)
	right := now.Round(0)
	for _, by := range []time.Duration{time.Hour, -10 * time.Minute} {
		wrong := steady(right.Add(by))
		var first Clock
		observe(&first, model.ClockRecord{}, now, wrong, wrong, wrong)
		require.Nil(t, first.Record(view, now))
		first.Consult(right, []time.Time{right}, now)
		observe(&first, *first.Record(view, now), now, wrong, wrong, Face{})
		log := *first.Record(view, now)
		require.Len(t, log.Wrong, 3, "one that has fallen silent stays in it")

		// next begins a term some time later.
		next := func(later time.Duration, vouched bool, faces ...Face) (*Clock, time.Time) {
			c, now := new(Clock), now.Add(later)
			for i, face := range faces {
				if face != (Face{}) {
					faces[i] = steady(face.Wall.Add(later))
				}
			}
			if observe(c, log, now, faces...); vouched {
				c.Inherit(now)
			}
			return c, now
		}
		c, then := next(time.Second, true, wrong, wrong, Face{})
		require.True(t, c.Proved(then), "a failover needs no directory")
		require.Equal(t, then.Round(0), c.Now(then))

		for _, later := range []time.Duration{time.Second, 10 * time.Minute, 48 * time.Hour} {
			for name, face := range map[string]Face{"still wrong": wrong, "put right": steady(right)} {
				c, then = next(later, false, face, face, face, face)
				require.True(t, c.Discredited(), "%s, with a newcomer that is alike", name)
				c.Consult(time.Time{}, []time.Time{then.Round(0)}, then)
				require.True(t, c.Proved(then), name)
				require.Equal(t, then.Round(0), c.Now(then), name)
			}
		}
		c, _ = next(10*time.Minute, true, wrong, wrong, wrong)
		require.True(t, c.Discredited(), "it only seems to go on where the log left off")

		log.Wrong = log.Wrong[:1]
		c, then = next(time.Hour, false, wrong, steady(right), Face{})
		require.False(t, c.Discredited())
		require.Equal(t, then.Round(0), c.Now(then))
	}
}

func TestWhatDiscreditsAClock(t *testing.T) {
	now := time.Now()
	right, log := now.Round(0), model.ClockRecord{Micros: now.UnixMicro()}
	var slow, fast Clock
	observe(&slow, log, now, steady(right.Add(-time.Hour)), steady(right.Add(-time.Hour)))
	require.True(t, slow.Discredited(), "the log")

	observe(&fast, log, now, steady(right.Add(time.Hour)))
	fast.Consult(time.Time{}, []time.Time{right, {}}, now)
	require.False(t, fast.Discredited(), "one host")
	fast.Consult(time.Time{}, []time.Time{right, right, right.Add(time.Hour)}, now)
	require.True(t, fast.Discredited(), "most hosts")
	fast.Consult(right, nil, now)
	require.False(t, fast.Discredited())
}

// Q52.
func TestAClockThatWasPutRightCountsAfterAFailover(t *testing.T) {
	now := time.Now()
	right := now.Round(0)
	for name, face := range map[string]Face{
		"put right":  {Wall: right, Believed: right.Add(time.Hour)},
		"by little":  {Wall: right.Add(100 * time.Second), Believed: right},
		"just leapt": {Wall: right.Add(time.Hour), Believed: right},
	} {
		var c Clock
		observe(&c, model.ClockRecord{Micros: right.UnixMicro()}, now, face, face, Face{})
		require.True(t, c.Discredited(), "%s: one of its two times is wrong", name)
		c.Inherit(now)
		require.Equal(t, right, c.Now(now), name)
	}
}
