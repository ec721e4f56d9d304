package work

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/wait"
)

// crowd keeps the classes waiting for one core, and returns the time that each gets of it.
func crowd(turns int, jobs map[Class]time.Duration) (got [classes]time.Duration) {
	g := &gate{cores: 1}
	running := g.enter(Replay, 0).class
	for range turns {
		for class := range jobs {
			g.waiting[class] = []waiter{{turn: make(chan struct{})}}
		}
		got[running] += jobs[running]
		g.leave(running, jobs[running])
		for class, busy := range g.busy {
			if busy > 0 {
				running = Class(class)
			}
		}
	}
	return got
}

func TestTimeIsSharedByWeightWhateverTheJobsLength(t *testing.T) {
	got := crowd(100_000, map[Class]time.Duration{Verify: 100 * time.Microsecond, Upkeep: 3 * time.Millisecond, Replay: time.Millisecond})
	require.InEpsilon(t, 32, float64(got[Verify])/float64(got[Replay]), 0.05)
	require.InEpsilon(t, 4, float64(got[Upkeep])/float64(got[Replay]), 0.05)
}

func TestHandshakesRushAheadOfWritesOnlyInABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{cores: 1}
		running := g.enter(Send, 0).class
		g.since[Send] = time.Now()
		shareOfGreet := func(length time.Duration) float64 {
			var greeted time.Duration
			for range length / time.Millisecond {
				g.waiting[Send], g.waiting[Greet] = []waiter{{turn: make(chan struct{})}}, []waiter{{turn: make(chan struct{})}}
				time.Sleep(time.Millisecond)
				g.leave(running, time.Millisecond)
				if running = Class(slices.Index(g.busy[:], 1)); running == Greet {
					greeted += time.Millisecond
				}
			}
			return float64(greeted) / float64(length)
		}
		require.InDelta(t, 0.75, shareOfGreet(2*time.Second), 0.02)
		shareOfGreet(2 * time.Second)
		require.InDelta(t, 0.39, shareOfGreet(10*time.Second), 0.02, "a flood")
		time.Sleep(rushLength * rushShare)
		require.InDelta(t, 0.75, shareOfGreet(2*time.Second), 0.02)
		require.Positive(t, g.waitedFor(Send))
	})
}

func TestLateLiveEventsSuspendTheRushOfDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{cores: 1}
		require.Equal(t, rushWeights[Dial], g.weight(Dial, time.Millisecond))
		g.curb(Dial)
		require.Equal(t, weights[Dial], g.weight(Dial, time.Millisecond))
		require.Equal(t, rushWeights[Greet], g.weight(Greet, time.Millisecond))
		time.Sleep(curbLength)
		require.Equal(t, rushWeights[Dial], g.weight(Dial, time.Millisecond))
	})
}

func TestOneCoreIsKeptForLiveWork(t *testing.T) {
	g := &gate{cores: 3}
	g.enter(Replay, 0)
	g.enter(Upkeep, 0)
	require.False(t, g.hasRoom(Upkeep))
	require.True(t, g.hasRoom(Dial))
	g.enter(Verify, 0)
	require.False(t, g.hasRoom(Verify))
	require.True(t, g.hasRoom(Live))
}

func TestOnlyASmallMachineGivesEveryCoreToACrowdThatRejoins(t *testing.T) {
	for cores, want := range map[int]int{1: 1, 2: 2, 3: 3, 4: 3, 8: 7} {
		g := &gate{cores: cores}
		for g.hasRoom(Rejoin) {
			g.enter(Rejoin, 0)
		}
		require.Equal(t, want, g.total)
	}
}

func TestEveryJobRunsAndNoMoreAtOnceThanThereAreCores(t *testing.T) {
	g := &gate{cores: 2}
	var running, done atomic.Int64
	var crowded atomic.Bool
	var jobs sync.WaitGroup
	for i := range 400 {
		jobs.Go(func() {
			defer g.enter(Verify+Class(i)%(classes-Verify), 0).Leave()
			if running.Add(1) > 2 {
				crowded.Store(true)
			}
			time.Sleep(10 * time.Microsecond)
			running.Add(-1)
			done.Add(1)
		})
	}
	jobs.Wait()
	require.False(t, crowded.Load())
	require.EqualValues(t, 400, done.Load())
}

func TestTheNewestClientGoesFirstAndANeedlessJobLeavesTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{cores: 1}
		first := g.enter(Verify, 0)
		var served []int
		for i := range 4 {
			go func() {
				if slot, entered := g.enterUnless(Greet, func() bool { return i == 2 }); entered {
					served = append(served, i)
					slot.Leave()
				}
			}()
			synctest.Wait()
		}
		time.Sleep(time.Second)
		synctest.Wait()
		require.Len(t, g.waiting[Greet], 3)
		first.Leave()
		synctest.Wait()
		require.Equal(t, []int{3, 1, 0}, served)
		require.Zero(t, g.total)
	})
}

func TestTheLowestRankGoesFirstAndEqualsInTheOrderInWhichTheyCame(t *testing.T) {
	g := &gate{cores: 1}
	g.enter(Send, 0)
	var turns []chan struct{}
	for _, rank := range []int64{7, 3, 9, 3, 1} {
		turns = append(turns, g.join(Send, rank))
	}
	for _, next := range []int{4, 1, 3, 0, 2} {
		g.leave(Send, time.Millisecond)
		require.True(t, wait.Closed(turns[next]), next)
	}
}
