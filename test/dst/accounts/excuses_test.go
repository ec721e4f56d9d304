package accounts

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// countedSeeds is enough that one burst of excused commits decides nothing.
const countedSeeds = 300

// mostExcused is for 100,000 commits that hosts send. journal/bounds-on-excuses.md has what was measured.
var mostExcused = map[excuse]int{
	barred: 6500, unnamed: 4000, putOff: 2200, cutOff: 1600, belowRewind: 700, movedAgain: 700, outOfOrder: 200, pausedHost: 100, beforeChain: 20,
}

// overBounds leaves out the seeds that fail, which TestSeeds is for.
func overBounds(t *testing.T, s sabotage) (over error) {
	var mu sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	tally, failed := map[string]int{}, 0
	for seed := range uint64(countedSeeds) {
		runs.Go(func() error {
			w, err := simulate(*first+seed, s, io.Discard)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed++
				return nil
			}
			for name, n := range w.tally {
				tally[name] += n
			}
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	require.Less(t, failed, countedSeeds/4)
	for why, most := range mostExcused {
		covers := tally["excused: "+string(why)] * 100_000 / tally["commits sent"]
		t.Logf("%5d of 100,000: %s", covers, why)
		if covers > most {
			over = errors.Join(over, fmt.Errorf("%d of 100,000 commits, and not at most %d, are excused since %s", covers, most, why))
		}
	}
	return over
}

func TestEachExcuseCoversFewCommits(t *testing.T) {
	t.Parallel()
	require.NoError(t, overBounds(t, sabotage{}))
}

// The oracle excuses each such commit, since no head has led back to it.
func TestARelayThatAsksForHeadsTooLateExceedsABound(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, overBounds(t, sabotage{lateHeads: true}), string(cutOff))
}

func afterOldMoves(w *world) {
	w.oldMoves = true
	w.meetFaults()
}

// An old move excuses nothing.
func TestSeedsWithAPast(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		_, err := play(seed, sabotage{}, output(t), afterOldMoves)
		require.NoError(t, err)
	})
}

func TestADoubtThatNeverEndsIsCaught(t *testing.T) {
	t.Parallel()
	for seed := range uint64(countedSeeds) {
		if _, err := play(*first+seed, sabotage{version8: true}, io.Discard, afterOldMoves); err != nil && strings.Contains(err.Error(), "lost: ") {
			return
		}
	}
	require.Fail(t, "no seed has lost a commit")
}
