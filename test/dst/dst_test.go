package dst

import (
	"flag"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 12, "how many seeds to run")
	trace = flag.Bool("events", false, "print faults, starts and elections")
)

func TestSeeds(t *testing.T) { runSeeds(t, *seeds, simulate) }

func TestPlannedRuns(t *testing.T) { runSeeds(t, max(*seeds/2, 1), simulatePlanned) }

func runSeeds(t *testing.T, count uint64, simulate func(uint64, sabotage, io.Writer) (*world, error)) {
	name := t.Name()
	var mu sync.Mutex
	tally := map[string]int{}
	t.Cleanup(func() { t.Log(tally) })
	for seed := *first; seed < *first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, err := simulate(seed, sabotage{}, output(t))
			if err != nil {
				t.Fatalf("%v\nRepeat it with: go test ./test/dst -run %s -first %d -seeds 1 -events", err, name, seed)
			}
			mu.Lock()
			defer mu.Unlock()
			for name, n := range w.oracle.tally {
				tally[name] += n
			}
			tally["term"] += len(w.oracle.leaders)
		})
	}
}

func output(t *testing.T) io.Writer {
	if *trace {
		return t.Output()
	}
	return io.Discard
}

func TestASeedRepeatsExactly(t *testing.T) {
	t.Parallel()
	var runs [2]strings.Builder
	for i := range runs {
		w, err := simulate(*first, sabotage{}, &runs[i])
		require.NoError(t, err)
		fmt.Fprintln(&runs[i], w.serial, w.rand.Uint64(), w.oracle.feed)
	}
	require.Equal(t, runs[0].String(), runs[1].String())
}
