//go:build regress

package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestCommitsThatWereParkedAtABackupAreBackAfterARestore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	w.flow(n)
	w.account.Post() // the stream leaves it out
	w.post()
	n.AwaitCursor(t, w.host.URL, w.host.Sent().Last().Seq)
	backup := w.backup()
	relayed := w.awaitHead(n).Of(w.account.DID)
	w.restart() // which seals the extent
	w.awaitFiles(allRewritten)
	w.goBack(n, backup)
	w.start(n)
	// A busy stream shows at once that the stream has passed the gap, so the resync comes before the stores' reports are due.
	neighbour := atptest.NewAccount("neighbour")
	w.directory.Publish(neighbour.DID, neighbour.Document(w.host.URL))
	for range 100 {
		w.host.Send(t, neighbour.Post().Frame(w.host.Sent().Last().Seq+1), neighbour.Export(0))
		time.Sleep(100 * time.Millisecond)
	}
	require.Equal(t, revsOf(relayed), revsOf(w.awaitHead(n).Of(w.account.DID, harness.Commit, harness.Sync)))
}
