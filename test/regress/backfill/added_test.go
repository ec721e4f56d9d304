//go:build regress

package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/consumer"
)

func TestAnOldSyncWipesNothingOfACollectionThatIsAddedLater(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes, likes)
	w.start(1, "--keep-records="+notes)
	w.requireFirstAnswer(notes)
	alice.setStatus("deactivated")
	alice.setStatus("")
	time.Sleep(2 * promised)
	w.restart("--keep-records=" + notes + "," + likes)
	w.requireFirstAnswer(likes)
	for _, collections := range [][]string{{likes}, {notes}, {notes, likes}} {
		indexer := newApp()
		require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{Collections: collections}))
		require.Equal(t, w.truth(collections...), indexer.records(), collections)
	}
}
