//go:build regress

package backfill

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// takeImport has a node lack the files of its import, and returns what puts them back.
func (w *world) takeImport() (putBack func()) {
	relay := w.nodes[0]
	relay.Stop(w.t)
	files := w.take(func(d *records.Directory) bool { return d.Pages[0].Last < model.FirstLogRow })
	require.NotEmpty(w.t, files)
	relay.Start(w.t)
	return func() {
		relay.Stop(w.t)
		for path, data := range files {
			require.NoError(w.t, os.WriteFile(path, data, 0o600))
		}
		relay.Start(w.t)
	}
}

func (a *account) sync() {
	a.w.seq++
	a.w.host.Host.Send(a.w.t, a.SyncFrame(a.w.seq), nil)
}

func TestAMissingFileHoldsBackNothingThatAnExportHas(t *testing.T) {
	w := newWorld(t)
	alice := w.old(2, likes)
	kept, unkept := alice.put(notes, 0), alice.put(notes, 1)
	alice.longAgo(kept)
	w.keepAll()
	w.requireFirstAnswer()
	putBack := w.takeImport()
	alice.unseen(unkept, alice.put(notes, 2))
	alice.loseBlocks(kept, unkept)
	alice.sync()
	time.Sleep(2 * time.Minute)
	link := alice.records[kept.Path]
	delete(alice.records, kept.Path)
	delete(alice.records, unkept.Path)
	w.requireMirrored(alice)

	putBack()
	alice.records[kept.Path] = link
	w.awaitTruth()
	w.requireMirrored(alice)
}

func TestAnExportIsCompletedFromFilesThatLagBehindTheFeed(t *testing.T) {
	w := newWorld(t)
	w.large(84)
	alice := w.old(1, notes)
	w.keepAll()
	w.requireFirstAnswer(notes)
	w.restart("--keep-records=all", "--max-disk=64MB")
	kept, unkept := alice.put(notes, 1), alice.put(notes, 2)
	alice.write(kept)
	alice.unseen(unkept)
	delete(alice.records, unkept.Path)
	alice.loseBlocks(kept, unkept)
	alice.sync()
	time.Sleep(2 * time.Minute)
	require.ErrorContains(t, w.compare(w.nodes[0], notes), "behind the feed")
	w.restart("--keep-records=all")
	w.awaitTruth(notes)
}
