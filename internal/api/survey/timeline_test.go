package survey

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

var bounds = []float64{0.01, 0.1, math.Inf(1)}

// steady is a node that has watched 50 events a second go by, and has counted perSample in each sample.
func steady(start time.Time, samples int, perSample ...float64) *timeline {
	h := new(timeline)
	for i := range samples {
		h.add(sample{
			at: start.Add(time.Duration(i) * sampleEvery), refusals: map[string]int64{"signature": int64(i)},
			latency: histogram{}.plus(histogram{bounds, perSample}, float64(i)),
		}, control.Bounds{Head: int64(1 + 100*i)})
	}
	return h
}

func TestNodesAddUpButShareOneRate(t *testing.T) {
	start := time.Unix(6000, 0)
	p := periodEnding(start.Add(20*time.Second), 10*time.Second)
	var remote []span
	require.NoError(t, codec.Unmarshal(codec.Marshal(steady(start, 11, 0, 50, 50).spans(p)), &remote))
	activity := merge([][]span{steady(start, 11, 50, 50, 50).spans(p), remote, nil})

	require.Equal(t, map[string]int64{"signature": 10}, activity.Refusals)
	require.Len(t, activity.Points, 5)
	last := activity.Points[4]
	require.InDelta(t, 0.0982, last.P99, 1e-9)
	require.Equal(t, wire.Point{Time: 6020, Rate: 50, P50: 0.01, P99: last.P99}, last)
}

func TestLongWindowHasFewPointsAndBoundedMemory(t *testing.T) {
	start := time.Unix(0, 0)
	h := steady(start, 5000, 0, 0, 1)
	require.Len(t, h.samples, 1800)
	points := merge([][]span{h.spans(periodEnding(start.Add(4999*sampleEvery), MaxWindow))}).Points
	require.InDelta(t, maxPoints, len(points), 1)
	for _, point := range points {
		require.Equal(t, wire.Point{Time: point.Time, Rate: 50, P50: 0.1, P99: 0.1}, point)
	}
}

func TestNeitherTheFirstSightOfTheHeadNorAJumpIsABurst(t *testing.T) {
	h, jumps := new(timeline), []model.Jump{{After: 1e9 + 110, Next: 3e13}}
	for i, bounds := range []control.Bounds{{}, {Head: 1e9}, {Head: 1e9 + 100}, {Head: 3e13 + 9, Jumps: jumps}, {Head: 3e13 + 15, Jumps: jumps}} {
		h.add(sample{at: time.Unix(int64(2*i), 0)}, bounds)
	}
	var rates []float64
	for _, s := range h.spans(period{Step: 2}) {
		rates = append(rates, s.Rate)
	}
	require.Equal(t, []float64{0, 50, 10, 3}, rates)
}

func TestOutsideTextSurvivesTheTripBetweenNodes(t *testing.T) {
	var text string
	require.NoError(t, codec.Unmarshal(codec.Marshal(validText("agent\xff")), &text))
	require.Equal(t, "agent\ufffd", text)
}
