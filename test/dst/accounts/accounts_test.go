package accounts

import (
	"flag"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 30, "how many seeds to run")
	trace = flag.Bool("events", false, "print faults, events and findings")
)

func TestSeeds(t *testing.T) {
	var mu sync.Mutex
	tally := map[string]int{}
	t.Cleanup(func() { t.Log(tally) })
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, err := simulate(seed, sabotage{}, output(t))
			if err != nil {
				t.Fatalf("%v\nRepeat it with: go test ./test/dst/accounts -run Seeds -first %d -seeds 1 -events", err, seed)
			}
			mu.Lock()
			defer mu.Unlock()
			for name, n := range w.tally {
				tally[name] += n
			}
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
		fmt.Fprintln(&runs[i], w.rand.Uint64())
	}
	require.Equal(t, runs[0].String(), runs[1].String())
}

// A change to the simulation can reshuffle these, so each has a staged test too.
func TestTheSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{38, 52, 148, 509, 736, 1521, 1681, 1810, 1977, 2018, 2189, 2534, 2693, 2854, 3318, 3900, 5816, 6476, 6827, 7306, 7835, 7867, 13787, 14860, 15573, 8013069, 7002873, 7012135, 12007064, 13009404, 14031156, 15000871, 16000337, 16014658, 16025388, 16065860, 16078778, 16086575, 31005300, 31007035, 32007506, 3870, 16949, 33007478} {
		_, err := simulate(seed, sabotage{}, io.Discard)
		require.NoError(t, err)
	}
}

// The host's clock goes back, so a commit after its activation has a lower rev than a dead branch from before that.
func TestASyncStandsInForACommitBelowADeadBranch(t *testing.T) {
	w, err := play(*first, sabotage{}, output(t), func(w *world) {
		w.build()
		w.runUntil(faultTime)
		a, to := w.accounts[0], w.hosts[1]
		a.faulty = true
		w.postAndWait(a)
		w.moveAndWait(a, to)
		to.sendCommit(a, w.sign(a, a.repo().head, a.repo().key, time.Minute))
		to.sendStatus(a)
		w.post(a, 1)
		to.write(a)
		to.sendSync(a)
	})
	require.NoError(t, err)
	require.Equal(t, 1, w.tally["excused: "+string(cutOff)])
	require.Equal(t, w.accounts[0].repo().head, w.accounts[0].heard.head)
}
