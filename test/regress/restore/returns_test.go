//go:build regress

package restore

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/test/harness"
)

// The first machine still has its memo, and nothing that it can reach knows of the second.
func TestALoneNodeThatWasMovedAndReturnsGivesNoLowerSeq(t *testing.T) {
	w := newWorld(t, 1).keepingMemory().found()
	first := w.nodes[0]
	var system unix.Statfs_t
	require.NoError(t, unix.Statfs(first.Data, &system))
	if system.Flags&unix.ST_NOATIME != 0 {
		t.Skip("skipped: the file system records no reads")
	}
	w.flow(first)
	first.Stop(t)
	second := harness.NewNode(t, w.directory.URL)
	second.Data, second.Env = w.copyOf(first.Data), first.Env
	w.start(second)
	given := w.flow(second).Last().Seq
	second.Stop(t)

	w.start(first)
	require.Greater(t, w.flow(first).Last().Seq, given)
	harness.Subscribe(t, first.URL, given).AwaitRefusal(t, "OutdatedCursor")

	first.Stop(t)
	w.start(first)
	w.flow(first)
	require.NotContains(t, first.Output(), jumpMessage, "no copy was made since")
}
