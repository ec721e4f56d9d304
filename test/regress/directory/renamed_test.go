//go:build regress

package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// afterFile runs a test on a new relay that has imported a file, on a mirror, and on one that has imported nothing. The account has changed its
// handle since the file was made. It has never moved, and was either in the file or made just before that change.
func afterFile(t *testing.T, young bool, test func(*testing.T, *world, *atptest.Account)) {
	for _, name := range []string{"file", "mirror", "no import"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := &world{directory: newDirectory(t), t: t, home: harness.NewHost(t), other: harness.NewHost(t)}
			a := atptest.NewAccount("renamed")
			if !young {
				w.publishAgo(a, w.home, 7*24*time.Hour)
			}
			w.publishAgo(atptest.NewAccount("last in the file"), w.home, 24*time.Hour)
			file := w.export()
			if young {
				w.publishAgo(a, w.home, 4*time.Hour)
			}
			w.publishAgo(a, w.home, 3*time.Hour)
			w.publishAgo(atptest.NewAccount("newest"), w.home, time.Minute)
			if name == "mirror" {
				w.nodes = []*harness.Node{w.startMirror()}
			} else {
				w.nodes = harness.StartRelay(t, w.url, 1)
			}
			if name == "file" {
				harness.Await(t, func() error { _, err := w.nodes[0].Try(t, "identities", "import", file); return err })
			}
			w.nodes[0].Do(t, "hosts", "add", w.home.Name)
			test(t, w, a)
		})
	}
}

func TestANewHandleAfterAFileHidesNoDeletion(t *testing.T) {
	afterFile(t, false, func(t *testing.T, w *world, a *atptest.Account) {
		w.home.Send(t, a.AccountFrame(1, false, "deleted"), nil)
		harness.Follow(t, w.nodes[0].URL, 0).AwaitStatus(t, a.DID, "deleted")
	})
}

func TestANewHandleAfterAFileCostsNoCommitBeforeAPause(t *testing.T) {
	afterFile(t, false, func(t *testing.T, w *world, a *atptest.Account) {
		w.nodes[0].Do(t, "hosts", "ban", w.home.Name) // so that these are a backlog
		first, second := w.post(a, w.home), w.post(a, w.home)
		w.home.Send(t, a.AccountFrame(3, false, "deactivated"), nil)
		w.nodes[0].Do(t, "hosts", "unban", w.home.Name)
		w.requireCommits(a.DID, first, second)
	})
}

func TestANewHandleAfterAFileLiftsNoLimitOfAccounts(t *testing.T) {
	afterFile(t, true, func(t *testing.T, w *world, a *atptest.Account) {
		w.nodes[0].Do(t, "hosts", "limit", w.home.Name, "--accounts=-1")
		feed := harness.Follow(t, w.nodes[0].URL, 0)
		w.nodes[0].AwaitCursor(t, w.home.URL, w.post(a, w.home).Seq)
		time.Sleep(15 * time.Second)
		require.Empty(t, feed.History().Of(a.DID, harness.Commit, harness.Sync), "the host may have nobody new")
	})
}
