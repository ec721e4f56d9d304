//go:build regress

package backfill

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

func TestStoresThatHoldTheRecordsOnceServeBackfillsAgainAfterALoss(t *testing.T) {
	w := newWorld(t)
	large := w.large(30)
	w.start(1, "--keep-records=all", "--max-disk=32MB", "--max-kept=24MB", "--retention=20s")
	w.requireFirstAnswer()
	large.loseACommit()
	time.Sleep(5 * time.Minute)
	refusal := w.compare(w.nodes[0])
	testkit.OpenBug(t, "no room to import again", refusal)
	require.Regexp(t, "^503.*the import does not fit", refusal)
	w.restart("--keep-records=all", "--retention=20s")
	w.requireFirstAnswer()
}

func TestAnErasureEndsThoughABackupPrecededEachOne(t *testing.T) {
	w := newWorld(t)
	w.large(20)
	for range 3 {
		w.old(2, likes)
	}
	w.start(1, "--keep-records=all", "--max-disk=40MB", "--max-kept=14MB", "--retention=24h")
	w.requireFirstAnswer()
	relay := w.nodes[0]
	var waits error
	for made := 1; made < len(w.accounts) && waits == nil; made++ {
		w.backup()
		relay.Do(t, "accounts", "redact", w.accounts[made].DID, "--yes", "--no-wait")
		time.Sleep(2 * time.Minute)
		if c := harness.AwaitCluster(t, relay, func(wire.Cluster) bool { return true }); int(c.Window.Erased) < made {
			waits = fmt.Errorf("erasure %d is %s", made, c.Window.Erasing)
		}
	}
	testkit.OpenBug(t, "erasure behind backups", waits)
	w.requireWarning("stay until their backups are a retention old")
	w.restart("--keep-records=all", "--retention=24h")
	harness.AwaitCluster(t, relay, func(c wire.Cluster) bool { return c.Window.Erased == c.Window.Redactions })
}
