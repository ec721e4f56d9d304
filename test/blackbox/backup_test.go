package blackbox

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// backUp stops the nodes and copies their folders with all attributes. The
// function that it returns puts the copies back.
func backUp(t *testing.T, nodes ...*harness.Node) (putBack func()) {
	copies := map[*harness.Node]string{}
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		copies[n] = filepath.Join(t.TempDir(), "backup")
		require.NoError(t, exec.Command("cp", "-a", n.Data, copies[n]).Run())
	}
	return func() {
		for n, backup := range copies {
			destroy(t, n)
			require.NoError(t, exec.Command("cp", "-a", backup, n.Data).Run())
		}
	}
}

// requireJump checks a relay that has gone back to saved after it had served lost.
func (w *world) requireJump(saved, lost harness.History, nodes ...*harness.Node) {
	t := w.t
	history := w.flow(nodes...)
	require.Equal(t, saved, history[:len(saved)])
	require.Greater(t, history[len(saved)].Seq, lost.Last().Seq)
	for _, n := range nodes {
		harness.Subscribe(t, n.URL, lost[len(saved)].Seq).AwaitRefusal(t, "OutdatedCursor")
		harness.Subscribe(t, n.URL, lost.Last().Seq).AwaitRefusal(t, "OutdatedCursor")
		requireResumes(t, n, history, len(saved))
	}
}

// requireResumes checks that a consumer that has read so many events gets the rest.
func requireResumes(t *testing.T, n *harness.Node, history harness.History, read int) {
	resumed := harness.Subscribe(t, n.URL, history[read-1].Seq).Await(t, "the rest", func(h harness.History) bool { return h.Last().Seq == history.Last().Seq })
	require.Equal(t, history[read:], resumed)
}

func TestOlderCopiesOfAllFoldersReuseNoSeq(t *testing.T) {
	t.Parallel()
	harness.OnBothShapes(t, func(t *testing.T, nodeCount int) {
		w := newWorld(t)
		nodes := w.startRelay(nodeCount)
		saved := w.flow(nodes...)
		putBack := backUp(t, nodes...)
		restart(t, nodes...)
		// The second time, the seqs that were lost lie beyond a jump.
		for range 2 {
			lost := w.flow(nodes...)
			putBack()
			restart(t, nodes...)
			w.requireJump(saved, lost, nodes...)
		}
	})
}

func TestRestoredBackupReusesNoSeq(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.startRelay(1)[0]
	saved := w.flow(n)
	putBack := backUp(t, n)
	n.Start(t)
	lost := w.flow(n)
	putBack()
	_, err := harness.Run(t, nil, "restore", "--data", n.Data)
	require.NoError(t, err)
	n.Start(t)
	w.requireJump(saved, lost, n)

	// A restore and a plain start jump on one scale.
	lost = w.flow(n)
	putBack()
	n.Start(t)
	w.requireJump(saved, lost, n)
}

func TestASnapshotThatIsStartedAtOnceReusesNoSeq(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.startRelay(1)[0]
	saved := w.flow(n)
	n.Kill()
	// The folder itself waits, so that its files keep their inodes and times, as on a snapshot of the disk.
	snapshot := n.Data
	n.Data = filepath.Join(t.TempDir(), "original")
	require.NoError(t, exec.Command("cp", "-a", snapshot, n.Data).Run())
	n.Start(t)
	lost := w.flow(n)
	n.Kill()
	n.Data = snapshot
	n.Start(t)
	w.requireJump(saved, lost, n)
}

func TestNoCursorSuffersFromTheJumpOfARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.startRelay(1)[0]
	before := w.flow(n)
	started := time.Now()
	restart(t, n)
	history := w.flow(n)
	requireSeqOfAStart(t, history[len(before)].Seq, started)
	require.Equal(t, 1, jumps(history))
	for read := 1; read < len(history); read++ {
		requireResumes(t, n, history, read)
	}
}

func TestAnEdgeThatOutlivesTheLostEventsStops(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, edge := harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL)
	harness.Link(n, edge)
	n.Start(t)
	edge.Start(t, "--roles", "edge")
	n.Do(t, "cluster", "init")
	harness.AwaitHealth(t, n)
	w.announce(n)
	saved := w.flow(n, edge)
	putBack := backUp(t, n)
	restart(t, n)
	lost := w.flow(n, edge)
	putBack()
	n.Start(t)
	edge.AwaitEnd(t)
	require.Contains(t, edge.Output(), "have gone back")
	edge.Start(t, "--roles", "edge")
	w.requireJump(saved, lost, n, edge)
}

func TestABackupFromBeforeTheClusterGrewWaitsForTheVoters(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	a := w.startRelay(1)[0]
	w.flow(a)
	putBack := backUp(t, a)
	spare, c, d := harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL)
	harness.Link(a, c, d)
	startAll(t, a, c, d)
	awaitWhole(t, a, c, d)
	harness.Link(a, spare) // so that only the spare can tell of the others
	startAll(t, spare)
	before := w.flow(a, spare, c, d)
	for _, n := range []*harness.Node{spare, c, d} {
		n.Kill()
	}
	putBack()

	// If the spare starts second, it hears the old view before it is asked.
	for _, order := range [][]*harness.Node{{spare, a}, {a, spare}} {
		a.Kill()
		spare.Kill()
		order[0].Start(t)
		order[1].Start(t)
		harness.Await(t, func() error {
			_, err := a.Try(t, "cluster", "status")
			return expectText(err, c.ClusterAddr, d.ClusterAddr)
		})
	}
	c.Start(t)
	d.Start(t)
	require.Equal(t, before, w.flow(a, spare, c, d)[:len(before)])
}

func startAll(t *testing.T, nodes ...*harness.Node) {
	for _, n := range nodes {
		n.Start(t)
	}
	harness.AwaitHealth(t, nodes...)
}

// expectText fails unless a problem holds all the texts.
func expectText(problem error, texts ...string) error {
	for _, text := range texts {
		if !strings.Contains(fmt.Sprint(problem), text) {
			return fmt.Errorf("%q is not in: %s", text, fmt.Sprint(problem))
		}
	}
	return nil
}

func TestFoldersWithoutTheirExtentsAreNotHealthy(t *testing.T) {
	t.Parallel()
	harness.OnBothShapes(t, func(t *testing.T, nodeCount int) {
		w := newWorld(t)
		nodes := w.startRelay(nodeCount)
		before := w.flow(nodes...)
		putBack := backUp(t, nodes...)
		for _, n := range nodes {
			require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "extents")))
			n.Start(t)
		}
		for _, n := range nodes {
			harness.Await(t, func() error { return expectText(n.Health(t.Context()), "missing from extents/") })
		}
		putBack()
		startAll(t, nodes...)
		require.Equal(t, before, w.flow(nodes...)[:len(before)])
	})
}
