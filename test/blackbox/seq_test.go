package blackbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

var seqEpoch = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

func TestFirstSeqOnlyEverRaisesTheSeq(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.startRelay(1, "--first-seq", "5000000000")[0]
	history := w.flow(n)
	require.EqualValues(t, 5000000000, history[0].Seq)
	harness.Subscribe(t, n.URL, 4999999000).AwaitRefusal(t, "OutdatedCursor")

	for _, first := range []int64{5e9, time.Since(seqEpoch).Microseconds()} {
		n.Stop(t)
		started := time.Now()
		n.Start(t, "--first-seq", fmt.Sprint(first))
		before := history
		history = w.flow(n)
		require.Equal(t, before, history[:len(before)])
		requireSeqOfAStart(t, history[len(before)].Seq, started)
		require.Zero(t, jumps(history[len(before):]))
	}
}

// requireSeqOfAStart checks the first seq after a start: the microseconds since 2026.
func requireSeqOfAStart(t *testing.T, seq int64, started time.Time) {
	t.Helper()
	want, slack := started.Sub(seqEpoch).Microseconds(), time.Since(started).Microseconds()
	require.GreaterOrEqual(t, seq, want)
	require.LessOrEqual(t, seq, want+slack)
}

// jumps counts the events whose seq is not the next.
func jumps(history harness.History) (count int) {
	for i := 1; i < len(history); i++ {
		if history[i].Seq != history[i-1].Seq+1 {
			count++
		}
	}
	return count
}

func TestOnlyAPredecessorsCursorMayContinueAcrossAJump(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.startRelay(1, "--first-seq", "5000000000")[0]
	w.flow(n)
	n.Stop(t)
	n.Start(t, "--first-seq", "7000000000", "--expired-cursor", "continue")
	w.flow(n)

	require.Regexp(t, `(?s)OutdatedCursor.*\b5000000000\b`, n.Do(t, "tail", "--cursor", "4999999000", "-n", "1"))
	_, err := n.Try(t, "tail", "--cursor", "6999999000", "-n", "1")
	require.ErrorContains(t, err, "from events that this one has lost")
}
