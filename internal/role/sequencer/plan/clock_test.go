package plan

import (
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
	hear := func(own time.Time, peers ...time.Time) func(*Clock) {
		return func(c *Clock) { c.Observe(own, append(peers, own), longAgo, now) }
	}
	consult := func(directory, wall time.Time) func(*Clock) {
		return func(c *Clock) {
			if c.Doubts(wall, now) {
				c.Consult(directory, wall, now)
			}
		}
	}
	for name, steps := range map[string][]func(*Clock){
		"most, over the leader's":                {hear(fast, right, right)},
		"most, over the directory's":             {hear(right, right), consult(fast, right), hear(right, right)},
		"the one that most bore out":             {hear(right, right, slow), hear(right, slow)},
		"also if the leader's is the other":      {hear(slow, right, right), hear(slow, right)},
		"the directory's, over a slow one":       {hear(slow), consult(right, slow), hear(slow)},
		"the directory's, over a fast one":       {hear(fast), consult(right, fast), hear(fast)},
		"the directory's, of two":                {hear(slow, right), consult(right, slow), hear(slow, right)},
		"the proved one, over a later leap":      {consult(right, right), consult(right, fast), hear(fast)},
		"also if it is the directory's":          {consult(right, right), consult(fast, slow), hear(right)},
		"a directory that has been put right":    {consult(slow, right), consult(right, right), hear(right)},
		"with nothing to go by, the earlier":     {hear(fast, right)},
		"but none that is before the last event": {func(c *Clock) { c.Observe(slow, []time.Time{slow, right}, right, now) }},
	} {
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
	require.Equal(t, []time.Time{now.Round(0)}, h.Clocks(view, now))
	require.False(t, verdicts(0)[0].BadClock)
}
