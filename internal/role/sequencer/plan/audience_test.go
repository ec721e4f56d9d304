package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// late is the delay of one edge that counts as a second.
const late = 1270 * ms

var (
	promptEdge = control.Audience{Reading: 10, Least: 1}
	someLate   = control.Audience{Reading: 10, Least: 1, Worst: late}
	allLate    = control.Audience{Reading: 10, Least: late, Delay: late, Worst: late}
	slowCrowd  = control.Audience{Reading: 5000, Least: late, Slip: late}
)

// hearing is a leader that hears its edges.
type hearing struct {
	Audience
	now time.Time
}

func (h *hearing) after(length time.Duration, edges ...control.Audience) (all model.Following) {
	vitals := func(id model.NodeID) control.Vitals { return control.Vitals{Audience: edges[id-1]} }
	for range length / (50 * ms) {
		h.now = h.now.Add(50 * ms)
		all = h.Sum(cluster(len(edges), 0), vitals, h.now)
	}
	return all
}

func audienceOf(edges ...control.Audience) model.Following {
	return new(hearing).after(time.Second, edges...)
}

func TestABacklogWaitsForAnyEdgeAndASurgeForMost(t *testing.T) {
	one, two := audienceOf(promptEdge, allLate, promptEdge), audienceOf(promptEdge, allLate, allLate)
	require.Equal(t, []time.Duration{time.Second, 1}, []time.Duration{one.Delay, one.Typical()})
	require.Equal(t, []time.Duration{late, late}, []time.Duration{two.Delay, two.Typical()})
	require.Equal(t, time.Second, audienceOf(promptEdge, someLate, promptEdge).Delay)
	require.Equal(t, late, audienceOf(allLate, control.Audience{}, control.Audience{}).Typical(), "idle edges have no voice")
}

func TestAnEdgeCountsHoweverLateItIs(t *testing.T) {
	swamped := control.Audience{Reading: 10, Worst: 20*time.Second + 270*ms}
	require.Equal(t, 20*time.Second, audienceOf(promptEdge, swamped, promptEdge).Delay)
}

func TestSlowClientsHoldBackOnlyFloodsWhileAnyConsumerIsPrompt(t *testing.T) {
	all := audienceOf(slowCrowd, promptEdge, slowCrowd)
	require.Equal(t, []time.Duration{1, late}, []time.Duration{all.Delay, all.Slip})

	var h hearing
	require.Equal(t, late, h.after(9*time.Second, slowCrowd, slowCrowd).Delay, "the links may be full")
	require.Zero(t, h.after(2*time.Second, slowCrowd, slowCrowd).Delay)
}

func TestConsumersThatStayLateStopBacklogsOnlyForAWhile(t *testing.T) {
	var h hearing
	idle := control.Audience{}
	require.Equal(t, late, h.after(time.Minute, allLate, allLate, promptEdge).Delay, "most consumers are always waited for")
	require.Equal(t, time.Second, h.after(9*time.Second, allLate, promptEdge, promptEdge).Delay, "the last to recover gets its time")
	require.Less(t, h.after(2*time.Second, allLate, promptEdge, promptEdge).Delay, ms)
	require.Equal(t, time.Second, h.after(time.Second, allLate, someLate, promptEdge).Delay, "the other edges still count")

	h.after(time.Second, promptEdge, promptEdge, promptEdge)
	require.Equal(t, time.Second, h.after(9*time.Second, someLate, idle, idle).Delay)
	require.Less(t, h.after(2*time.Second, someLate, idle, idle).Delay, ms, "a few readers of a lone edge")
	require.Equal(t, time.Second, h.after(time.Second, allLate, promptEdge, promptEdge).Delay, "its other consumers still count")
}

func TestConsumersThatGainAreWaitedFor(t *testing.T) {
	var h hearing
	for delay := 20 * time.Second; delay > late; delay -= 200 * ms {
		require.GreaterOrEqual(t, h.after(time.Second, promptEdge, control.Audience{Reading: 1, Worst: delay}).Delay, time.Second)
	}
}

func TestADrainSlowsForAQueueInABusyEdgesLink(t *testing.T) {
	edge := control.Vitals{Progress: control.Progress{Links: []control.LinkDelay{{Delay: time.Minute}, {Delay: late}}}}
	sum := func() model.Following {
		return new(Audience).Sum(cluster(1, 0), func(model.NodeID) control.Vitals { return edge }, time.Time{})
	}
	require.Zero(t, sum().Delay, "an idle link that is slow is a fault")
	edge.Output = 2 * heavyOutput
	require.Equal(t, time.Second, sum().Delay)
	require.Zero(t, sum().Typical(), "a starved machine looks the same, so live hosts do not wait for it")
}
