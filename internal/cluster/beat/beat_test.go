package beat

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

const ms = time.Millisecond

var start = time.Unix(1e9, 0)

func TestNodesWhoseClocksDifferFindOneBeat(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, skew := range []time.Duration{0, time.Hour + 7*ms, -time.Minute - 13*ms} {
		var phase Phase
		for sent := 3 * ms; sent < time.Minute; sent += Interval {
			own := func(leaders time.Duration) time.Time { return start.Add(skew + leaders + leaders/2000) } // it runs fast too
			delay := ms / 5
			if sent > Interval && random.IntN(3) == 0 {
				delay = time.Duration(random.Int64N(int64(5 * Interval)))
			}
			phase.Hear(sent, own(sent+delay))
			require.WithinDuration(t, own(sent.Truncate(Interval)+Interval), phase.After(own(sent), Interval), 2*ms)
		}
	}
}

type sent struct {
	node   model.NodeID
	at     time.Duration
	steady bool
}

// lead returns how many entries the batches make, and how long each node's have waited.
func lead(batches []sent) (entries int, waits map[model.NodeID][]time.Duration) {
	slices.SortStableFunc(batches, func(a, b sent) int { return int(a.at - b.at) })
	var roll Roll
	waits = map[model.NodeID][]time.Duration{}
	for from, i := 0, 0; i < len(batches); i++ {
		roll.Add(batches[i].node, batches[i].steady, false, start.Add(batches[i].at))
		if due := max(roll.Due().Sub(start), batches[i].at); i+1 == len(batches) || due <= batches[i+1].at {
			for _, b := range batches[from : i+1] {
				waits[b.node] = append(waits[b.node], due-b.at)
			}
			roll.Proposed(start.Add(due))
			entries, from = entries+1, i+1
		}
	}
	return entries, waits
}

const beats = 500

// busy has nodes send in each beat, within 3 ms of each other but for their lateness. A negative one leaves the batch out.
func busy(nodes int, lateness func(node model.NodeID, beat int) time.Duration) (batches []sent) {
	random := rand.New(rand.NewPCG(2, 2))
	for beat := range beats {
		for node := range model.NodeID(nodes) {
			if late := lateness(node, beat); late >= 0 {
				batches = append(batches, sent{node, time.Duration(beat)*Interval + late + time.Duration(random.Int64N(int64(3*ms))), true})
			}
		}
	}
	return batches
}

func TestEntriesDoNotMultiplyWithNodes(t *testing.T) {
	for _, nodes := range []int{2, 3, 9, 50} {
		entries, waits := lead(busy(nodes, func(model.NodeID, int) time.Duration { return 0 }))
		require.InDelta(t, beats, entries, 3)
		for _, waited := range waits {
			require.Less(t, slices.Max(waited[10:]), 3*ms)
		}
	}
}

func TestALateNodeHoldsNobodyUp(t *testing.T) {
	for name, lateness := range map[string]func(beat int) time.Duration{
		"out of step": func(int) time.Duration { return 211 * ms },
		"erratic":     func(beat int) time.Duration { return time.Duration(beat*7%19) * ms },
		"stalling":    func(beat int) time.Duration { return time.Duration(9-beat%10) * Interval },
		"dead":        func(beat int) time.Duration { return time.Duration(100 - beat) },
	} {
		entries, waits := lead(busy(5, func(node model.NodeID, beat int) time.Duration {
			if node > 0 {
				return 0
			}
			return lateness(beat)
		}))
		require.Less(t, entries, beats+20, name)
		require.LessOrEqual(t, slices.Max(waits[0]), longestWait, name)
		require.Less(t, slices.Max(waits[1][10:]), 3*ms+grace, name)
	}
}

func TestARushOfBatchesSharesAnEntry(t *testing.T) {
	var batches []sent
	for i := range 360 {
		batches = append(batches, sent{model.NodeID(i % 9), time.Duration(i) * time.Microsecond, false})
	}
	entries, _ := lead(batches)
	require.Equal(t, 2, entries)
}

func TestAQuietNodeBesideBusyOnesHardlyWaits(t *testing.T) {
	batches := busy(2, func(model.NodeID, int) time.Duration { return 0 })
	for at := time.Duration(0); at < beats*Interval; at += 137 * ms {
		batches = append(batches, sent{9, at, false})
	}
	_, waits := lead(batches)
	require.LessOrEqual(t, slices.Max(waits[9]), grace)

	_, waits = lead([]sent{{1, 0, true}, {1, Interval, true}, {9, Interval + leastGap, false}, {1, 2 * Interval, true}})
	require.Equal(t, []time.Duration{0}, waits[9], "the beat has just passed")

	_, waits = lead([]sent{{1, 0, true}, {2, 0, true}, {9, Interval - 4*ms, false}, {1, Interval, true}, {2, Interval + 3*ms, true}, {1, 2 * Interval, true}})
	require.Zero(t, waits[2][1], "the quiet node's batch has cut the beat in two")
}

func TestEmptyBatchesLeaveNoNodeBehind(t *testing.T) {
	var roll Roll
	for node := range model.NodeID(3) {
		roll.Add(node, true, false, start)
	}
	roll.Proposed(start)
	roll.Add(0, true, true, start.Add(Interval))
	roll.Add(1, true, true, start.Add(Interval))
	stored := start.Add(Interval + grace + ms)
	require.True(t, roll.Due().After(stored))
	roll.Add(2, true, false, stored)
	require.Equal(t, stored, roll.Due())
}

func TestAnIdleRelayNeverWaits(t *testing.T) {
	_, waits := lead([]sent{{1, 0, true}, {1, Interval, false}, {2, Interval + leastGap, false}, {3, Interval + 2*leastGap, false}})
	require.Equal(t, map[model.NodeID][]time.Duration{1: {0, 0}, 2: {0}, 3: {0}}, waits)
}

func TestOnlyABusyClusterWithTimeToSpareOrACrowdedLeaderSlowsTheBeat(t *testing.T) {
	var tempo Tempo
	now := time.Now()
	for i, step := range []struct {
		rate          int
		way           time.Duration
		crowded, slow bool
	}{
		{2500, 10 * ms, true, false},
		{6000, 40 * ms, false, true}, // it has just been quick
		{6000, 80 * ms, false, false},
		{6000, 40 * ms, false, false},
		{6000, 80 * ms, true, true},
		{20_000, 10 * ms, false, false},
		{20_000, 10 * ms, true, true},
		{10_000, 10 * ms, false, false}, // it has just been full
		{2500, 10 * ms, false, true},
		{350, 10 * ms, true, false},
	} {
		var got time.Duration
		for range 25 {
			now = now.Add(100 * ms)
			got = tempo.Count(step.rate/10, step.way, step.crowded, now)
		}
		require.Equal(t, step.slow, got > Interval, "step %d", i)
	}
}

func TestTheBeatIsCalmOnlyWhileFewEventsWaitForPolls(t *testing.T) {
	tempo, now := Tempo{Polled: true}, time.Now()
	require.Equal(t, Interval, tempo.Count(1, 0, false, now), "a backlog may be on its way")
	for i, step := range []struct {
		rate         int
		polled, calm bool
	}{{400, true, true}, {1400, true, true}, {50_000, true, false}, {1400, true, false}, {0, true, true}, {400, false, false}} {
		var got time.Duration
		for range 4 {
			now, tempo.Polled = now.Add(7*Calm), step.polled
			got = tempo.Count(step.rate*735/1000, 500*ms, false, now)
		}
		require.Equal(t, step.calm, got == Calm, "step %d", i)
	}
}
