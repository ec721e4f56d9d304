package pace

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseGrowsWithConsumers(t *testing.T) {
	require.Zero(t, Pause(10))
	require.Equal(t, 21*time.Millisecond, Pause(300))
	require.Equal(t, maxPause, Pause(100_000))
	require.Zero(t, RecordsPause(Pause(10)))
	require.Equal(t, 25*time.Millisecond, RecordsPause(Pause(100)))
	require.Equal(t, maxPause, RecordsPause(maxPause))
}

func TestSlipCountsOnlyTheSocket(t *testing.T) {
	var slip Slip
	require.Zero(t, slip.After(time.Second, time.Hour), "gains are not saved up")
	require.Zero(t, slip.After(0, time.Millisecond), "however long the edge took")
	slip = slip.After(3*time.Second, time.Second).After(3*time.Second, time.Second)
	require.Equal(t, Slip(4*time.Second), slip)
	require.Equal(t, Slip(time.Second), slip.After(time.Second, 4*time.Second))
}

func TestShedder(t *testing.T) {
	var s Shedder
	now := time.Unix(0, 0)
	// during returns when consumers were closed, counted from its start.
	during := func(length time.Duration, overloaded bool, consumers, share int) (moments []time.Duration) {
		for start := now; now.Sub(start) < length; now = now.Add(100 * time.Millisecond) {
			if surplus := s.Surplus(now, overloaded, consumers, share); surplus > 0 {
				require.Equal(t, consumers-share, surplus)
				moments = append(moments, now.Sub(start))
			}
		}
		return moments
	}
	require.Empty(t, during(time.Minute, false, 100, 10), "a crowd that keeps up")
	require.Empty(t, during(time.Minute, true, 10, 10), "no other edge is better off")
	require.Empty(t, during(time.Minute, true, 10, 0), "the share is unknown")
	require.Empty(t, during(200*time.Millisecond, true, 100, 10), "a hiccup")
	during(time.Second, false, 100, 10)
	const ms = time.Millisecond
	require.Equal(t, []time.Duration{500 * ms, 1500 * ms, 3500 * ms, 7500 * ms}, during(10*time.Second, true, 100, 10))
	require.False(t, s.Shedding(now), "other edges do not refuse consumers between attempts")
	during(5200*ms, true, 100, 10)
	require.True(t, s.Shedding(now), "they hear of the next beforehand")
	during(time.Hour, true, 100, 10)
	require.Len(t, during(time.Hour, true, 100, 10), 12, "those who keep coming back are seldom disturbed")
	during(time.Hour, false, 10, 10)
	require.Len(t, during(2*time.Second, true, 100, 10), 2, "a new overload is met quickly")
}

func TestADoorRefusesForASecondAndThenRestsForThree(t *testing.T) {
	var door Door
	var got []bool
	for step := range 12 {
		got = append(got, door.Refuses(time.UnixMilli(int64(500*step))))
	}
	require.Equal(t, []bool{true, true, false, false, false, false, false, false, true, true, false, false}, got)
}

func TestLag(t *testing.T) {
	var lag Lag
	for _, step := range []struct{ at, head, position, behind, stuck int64 }{
		{0, 10, 10, 0, 0},
		{60, 20, 10, 0, 0}, // a quiet minute is no lag
		{61, 30, 10, 1, 1},
		{63, 40, 15, 3, 0},
		{64, 40, 20, 3, 0},
		{66, 35, 20, 5, 2}, // a new leader's head can be older
		{67, 40, 45, 0, 0},
	} {
		behind, stuck := lag.Observe(time.Unix(step.at, 0), step.head, step.position)
		require.Equal(t, [2]int64{step.behind, step.stuck}, [2]int64{int64(behind.Seconds()), int64(stuck.Seconds())}, "at %d", step.at)
	}
}

// settle runs a budget on a machine whose live delay rises once history exceeds
// spare bytes a second, and returns the range of its last rates.
func settle(load Load, spare float64) (low, high float64) {
	var budget Budget
	usual := load.Delay
	for range 50 {
		budget.Observe(Load{Live: load.Live, Delay: usual, FeedRate: load.FeedRate})
	}
	low = math.MaxFloat64
	for i := range 150 {
		load.HistoryRate, load.Delay = budget.Observe(load), usual
		if load.HistoryRate > spare {
			load.Delay += 30 * time.Millisecond
		}
		if i > 100 {
			low, high = min(low, load.HistoryRate), max(high, load.HistoryRate)
		}
	}
	return low, high
}

func TestBudgetFindsWhatIsSpare(t *testing.T) {
	low, high := settle(Load{Live: 260, Laggards: 40, Delay: 25 * time.Millisecond, FeedRate: 5e6}, 2e9)
	require.Greater(t, low, 1.3e9)
	require.Less(t, high, 2.4e9)
}

func TestBudgetNeverStarvesLaggards(t *testing.T) {
	low, _ := settle(Load{Live: 260, Laggards: 40, Delay: time.Millisecond, FeedRate: 5e6}, 0)
	require.InEpsilon(t, 40*5e6*catchUp, low, 0.01)
}

func TestBudgetDoesNotBlameHistoryForNoiseThatWasThereBefore(t *testing.T) {
	var budget Budget
	load := Load{Live: 260, FeedRate: 5e6}
	for i := range 300 {
		load.Delay, load.Laggards = time.Duration(1+i%2*24)*time.Millisecond, 40*min(i/100, 1)
		load.HistoryRate = min(budget.Observe(load), 2e9)
	}
	require.Equal(t, 2e9, load.HistoryRate)
}

func TestBudgetIsStrainedOnlyAtItsFloorAndForAWhile(t *testing.T) {
	var budget Budget
	observe := func(periods, laggards int, delay time.Duration) bool {
		for range periods {
			budget.Observe(Load{Live: 60, Laggards: laggards, Delay: delay, FeedRate: 5e6, HistoryRate: 1e9})
		}
		return budget.Strained()
	}
	require.False(t, observe(50, 0, time.Millisecond))
	require.False(t, observe(50, 10, time.Millisecond))
	require.True(t, observe(20, 10, 100*time.Millisecond))
	require.True(t, observe(strainPeriods/2, 10, time.Millisecond))
	require.False(t, observe(strainPeriods, 10, time.Millisecond))
}

func TestBudgetIsOpenWithoutLiveConsumers(t *testing.T) {
	low, _ := settle(Load{Laggards: 1}, 0)
	require.Equal(t, math.MaxFloat64, low)
}
