//go:build regress

package restore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestARestoreReadsTheHostsThatWereReadLast(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n, later := w.nodes[0], w.newCulprit("later")
	w.flow(n)
	backup := w.backup()
	later.offend(t, n)
	relayed := w.flow(n).Of(w.account.DID).Contents()
	n.Do(t, "hosts", "remove", w.host.Name)
	n.Do(t, "crawl", "close")
	w.goBack(n, backup)
	w.start(n)
	harness.AwaitHealth(t, n)
	require.Equal(t, relayed, harness.Subscribe(t, n.URL, 0).AwaitHead(t, w.account.DID, w.account.Head.Commit.String()).Of(w.account.DID).Contents())
	time.Sleep(3 * time.Second)
	hosts := n.Do(t, "hosts", "list")
	require.Contains(t, hosts, later.host.Name)
	require.NotContains(t, hosts, w.host.Name)
	require.Contains(t, n.Do(t, "crawl", "status"), "closed")
	require.Len(t, harness.Subscribe(t, n.URL, 0).AwaitHead(t, later.DID, later.Head.Commit.String()).Of(later.DID, harness.Commit), 1)
}

// posted returns the contents of some more posts.
func (w *world) posted() []harness.Content {
	before := len(w.host.Sent())
	w.post()
	return w.host.Sent()[before:].Contents()
}

func (w *world) requireDropped(n *harness.Node, spam []harness.Content) []harness.Content {
	relayed := w.flow(n).Of(w.account.DID, harness.Commit).Contents()
	for _, commit := range spam {
		require.NotContains(w.t, relayed, commit)
	}
	return relayed
}

func TestARestoreKeepsWhatATakedownDrops(t *testing.T) {
	t.Parallel()
	for name, liftedBefore := range map[string]bool{"lifted before": true, "lifted after": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1).found()
			n := w.nodes[0]
			w.flow(n)
			backup := w.backup()
			valid := w.posted()
			n.AwaitCursor(t, w.host.URL, w.host.Sent().Last().Seq)
			n.Do(t, "hosts", "takedown", w.host.Name, "--yes")
			spam := w.posted()
			if liftedBefore {
				n.Do(t, "hosts", "restore", w.host.Name)
			}
			w.goBack(n, backup)
			w.start(n)
			if harness.AwaitHealth(t, n); !liftedBefore {
				n.Do(t, "hosts", "restore", w.host.Name)
			}
			require.Subset(t, w.requireDropped(n, spam), valid)
		})
	}
}

func TestARestoreReadsAgainWhatCameBeforeAndAfterADroppedBacklog(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	w.flow(n)
	backup, valid := w.backup(), w.posted()
	n.AwaitCursor(t, w.host.URL, w.host.Sent().Last().Seq)
	n.Do(t, "hosts", "ban", w.host.Name)
	spam := w.posted()
	n.Do(t, "hosts", "drop-backlog", w.host.Name, "--yes", "--through", fmt.Sprint(w.host.Sent().Last().Seq))
	n.Do(t, "hosts", "unban", w.host.Name)
	w.goBack(n, backup)
	w.start(n)
	require.Subset(t, w.requireDropped(n, spam), valid)
}

func TestATakedownGoesOnDroppingAfterItsBacklogWasDropped(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	w.flow(n)
	n.Do(t, "hosts", "takedown", w.host.Name, "--yes")
	n.Do(t, "hosts", "drop-backlog", w.host.Name, "--yes")
	spam := w.posted()
	n.Do(t, "hosts", "restore", w.host.Name)
	w.requireDropped(n, spam)

	n.Do(t, "hosts", "ban", w.host.Name)
	valid := w.posted()
	n.Do(t, "hosts", "unban", w.host.Name)
	require.Subset(t, w.requireDropped(n, spam), valid)
}

func TestAHostCanBeTakenDownBeforeItIsSeen(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n, unseen := w.nodes[0], w.newCulprit("unseen")
	n.Do(t, "hosts", "takedown", unseen.host.Name, "--yes")
	require.Error(t, n.RequestCrawl(t.Context(), unseen.host.Name))
	for seq := range int64(3) {
		unseen.host.Send(t, unseen.Post().Frame(seq+1), nil)
	}
	n.Do(t, "hosts", "restore", unseen.host.Name)
	unseen.offend(t, n)
	require.Len(t, harness.Subscribe(t, n.URL, 0).AwaitHead(t, unseen.DID, unseen.Head.Commit.String()).Of(unseen.DID, harness.Commit), 1)
}

func TestARestoreKeepsTheTakedownOfAHostThatHadBeenRemoved(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	w.flow(n)
	backup, valid := w.backup(), w.posted()
	n.AwaitCursor(t, w.host.URL, w.host.Sent().Last().Seq)
	n.Do(t, "hosts", "remove", w.host.Name)
	n.Do(t, "hosts", "takedown", w.host.Name, "--yes")
	spam := w.posted()
	w.goBack(n, backup)
	w.start(n)
	harness.AwaitHealth(t, n)
	n.Do(t, "hosts", "restore", w.host.Name)
	require.Subset(t, w.requireDropped(n, spam), valid)
	require.Contains(t, n.Do(t, "hosts", "list"), w.host.Name)
}
