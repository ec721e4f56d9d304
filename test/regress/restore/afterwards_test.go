//go:build regress

package restore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestARedactionAfterARestoreCoversWhatOnlyTheLostHistoryHadRelayed(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"restore", "two restores", "old disk", "unknown account"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1).found()
			n := w.nodes[0]
			if way != "unknown account" {
				w.flow(n)
			}
			n.Do(t, "hosts", "ban", w.host.Name) // so that a state that goes back does not read it
			backup, old := w.backup(), w.snapshot(n).Data
			n.Do(t, "hosts", "unban", w.host.Name)
			w.host.Send(t, w.account.IdentityFrame(w.host.Sent().Last().Seq+1, "unlawful.example.com"), nil)
			for range 10 {
				w.post()
			}
			require.NotEmpty(t, w.flow(n).Of(w.account.DID, harness.Identity).Last().Handle)
			n.Do(t, "hosts", "ban", w.host.Name)
			time.Sleep(time.Second)
			if way == "old disk" {
				w.stop(n)
				n.Data = old
			} else {
				w.goBack(n, backup)
			}
			w.start(n)
			harness.AwaitHealth(t, n)
			n.Do(t, "accounts", "redact", w.account.DID, "--yes")
			if way == "two restores" {
				w.goBack(n, backup)
				w.start(n)
				harness.AwaitHealth(t, n)
			}

			n.Do(t, "accounts", "restore", w.account.DID)
			n.Do(t, "hosts", "unban", w.host.Name)
			n.AwaitCursor(t, w.host.URL, w.host.Sent().Last().Seq)
			after := w.awaitHead(n)
			require.Empty(t, after.Of(w.account.DID, harness.Commit))
			for _, identity := range after.Of(w.account.DID, harness.Identity) {
				require.Empty(t, identity.Handle)
			}
			require.Len(t, w.flow(n).Of(w.account.DID, harness.Commit), 5, "what it writes now goes out")
		})
	}
}

func TestLimitsOnHostsOutliveARestore(t *testing.T) {
	w, n, _, _ := archivedWorld(t)
	n.Do(t, "hosts", "limit", "*.cleared.example.com", "--rate", "3")
	backup := w.backup()
	n.Do(t, "hosts", "limit", "*.cleared.example.com", "--clear")
	n.Do(t, "hosts", "limit", "default", "--accounts", "100")
	n.Do(t, "hosts", "limit", w.host.Name, "--rate", "50")
	n.Do(t, "hosts", "limit", w.host.Name, "--accounts", "7")
	for i := range 100 {
		n.Do(t, "hosts", "limit", fmt.Sprintf("*.domain%d.example.com", i), "--rate", fmt.Sprint(i))
	}
	limits := n.Do(t, "hosts", "limits")
	w.loseAndRestore(n, backup)
	require.Equal(t, limits, n.Do(t, "hosts", "limits"))
}

func TestLimitsThatAStoreBringsLateOverruleNoLaterOnes(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	w.found().flow(head)
	backup := w.backup()
	head.Do(t, "hosts", "limit", w.host.Name, "--rate", "50", "--accounts", "7")
	w.goBack(head, backup)
	w.startWithoutStores(head)
	harness.Await(t, func() error {
		_, err := head.Try(t, "hosts", "limit", w.host.Name, "--accounts", "9")
		return err
	})
	w.start(store)
	harness.AwaitHealth(t, store)
	time.Sleep(5 * time.Second)
	require.Regexp(t, w.host.Name+` +9 +50`, head.Do(t, "hosts", "limits"))
}
