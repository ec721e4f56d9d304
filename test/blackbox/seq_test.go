package blackbox

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestFirstSeqOnlyEverRaisesTheSeq(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.startRelay(1, "--first-seq", "5000000000")[0]
	history := w.flow(n)
	require.EqualValues(t, 5000000000, history[0].Seq)
	harness.Subscribe(t, n.URL, 4999999000).AwaitRefusal(t, "OutdatedCursor")

	for _, first := range []int64{5e9, 7e14} {
		n.Stop(t)
		n.Start(t, "--first-seq", fmt.Sprint(first))
		before := history
		history = w.flow(n)
		require.Equal(t, before, history[:len(before)])
		require.GreaterOrEqual(t, history[len(before)].Seq, max(first, before.Last().Seq+1))
	}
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
