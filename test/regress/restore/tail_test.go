//go:build regress

package restore

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

func TestARestoreKeepsTheCommitsThatOnlyTheBucketHasPastItsBackup(t *testing.T) {
	w, n, _, _ := archivedWorld(t)
	backup := w.backup()
	saved := revsOf(w.flow(n).Of(w.account.DID, harness.Commit))
	w.awaitStatus(n, allArchived)
	w.host.ForgetAllBut(1)
	w.loseAndRestore(n, backup)

	after := w.flow(n)
	var lost error
	if left := revsOf(after.Of(w.account.DID, harness.Commit)); !slices.Equal(saved, left[:min(len(saved), len(left))]) {
		require.NotEmpty(t, after.Of(w.account.DID, harness.Sync), "consumers are told")
		lost = fmt.Errorf("the bucket had the commits %v, and the feed has %v", saved, left)
	}
	testkit.OpenBug(t, "restore loses the tail", lost)
}
