//go:build upgrade

package upgrade

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

func TestARestoreUndoesNoRulingFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, backup := w.startOld(fifth, 1)[0], filepath.Join(t.TempDir(), "relay.backup")
	culprit, takenDown := w.banned, w.steady[0]
	require.NoError(t, n.RequestCrawl(t.Context(), culprit.host.Name))
	w.post(culprit, culprit)
	saved := harness.Follow(t, n.URL, 0).Await(t, "the posts", func(h harness.History) bool { return len(h.Of(culprit.DID, harness.Commit)) == 2 })
	w.seen = saved
	w.awaitRewrite(n)
	n.Do(t, "backup", backup)
	n.Do(t, "accounts", "redact", culprit.DID, "--yes", "--no-wait")
	n.Do(t, "accounts", "restore", culprit.DID)
	n.Do(t, "domains", "ban", "later.example.com")
	n.Do(t, "accounts", "takedown", takenDown.DID)
	restartAs(t, n, "")
	require.Eventually(t, func() bool {
		rulings, _ := os.ReadFile(filepath.Join(n.Data, "rulings"))
		return bytes.Contains(rulings, []byte(takenDown.DID))
	}, harness.Patience, 100*time.Millisecond)

	n.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
	_, err := harness.Run(t, nil, "restore", "--data", n.Data, backup)
	require.NoError(t, err)
	n.Start(t)
	harness.AwaitHealth(t, n)
	takedowns := n.Do(t, "accounts", "takedowns")
	require.Contains(t, takedowns, takenDown.DID)
	require.NotContains(t, takedowns, culprit.DID)
	require.Contains(t, n.Do(t, "domains", "list"), "later.example.com")
	require.Contains(t, n.Do(t, "accounts", "redactions"), culprit.DID)
}

func (w *world) awaitInBucket(text string) {
	require.Eventually(w.t, func() bool { return w.bucket.Holds(w.t, []byte(text)) }, harness.Patience, 100*time.Millisecond)
}

// putBack keeps the folder itself, since another would count as moved.
func putBack(t *testing.T, n *harness.Node, copied string) {
	entries, err := os.ReadDir(n.Data)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, entry.Name())))
	}
	require.NoError(t, os.CopyFS(n.Data, os.DirFS(copied)))
}

func TestTheSixthReleaseMisreadsNoRulingOfAnUpgradeThatWasTurnedBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t).withBucket()
	n, backup := w.startOld(fifth, 1)[0], filepath.Join(t.TempDir(), "relay.backup")
	pardoned := w.banned
	n.Do(t, "backup", backup)
	require.NoError(t, n.RequestCrawl(t.Context(), pardoned.host.Name))
	w.post(pardoned)
	n.AwaitCursor(t, pardoned.host.URL, 1)
	n.Do(t, "accounts", "redact", pardoned.DID, "--yes", "--no-wait")
	n.Do(t, "accounts", "restore", pardoned.DID)
	restartAs(t, n, sixth.program)
	n.Stop(t)
	copied := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copied, os.DirFS(n.Data)))

	n.Program = ""
	n.Start(t)
	w.awaitInBucket("Restated")
	n.Do(t, "domains", "ban", "upgraded.example.com")
	n.Do(t, "crawl", "close")
	n.Stop(t)
	putBack(t, n, copied)
	output, err := exec.Command(sixth.program, "restore", "--data", n.Data).CombinedOutput()
	require.NoError(t, err, "%s", output)
	n.Program = sixth.program
	n.Start(t)
	harness.AwaitHealth(t, n)
	require.Contains(t, n.Do(t, "domains", "list"), "upgraded.example.com")
	require.NotContains(t, n.Do(t, "accounts", "takedowns"), pardoned.DID)

	n.Do(t, "domains", "ban", "back.example.com")
	w.awaitInBucket("back.example.com")
	n.Do(t, "crawl", "open")
	restartAs(t, n, "")
	n.Do(t, "domains", "ban", "again.example.com") // which waits until the store has read the bucket
	restartAs(t, n, "")
	require.NotContains(t, n.Do(t, "crawl", "status"), "closed")
	n.Kill()
	require.NoError(t, os.RemoveAll(n.Data))
	_, err = harness.Run(t, nil, "restore", "--data", n.Data, backup)
	require.NoError(t, err)
	n.Program = ""
	n.Start(t)
	harness.AwaitHealth(t, n)
	require.Contains(t, n.Do(t, "domains", "list"), "back.example.com")
	require.Contains(t, n.Do(t, "hosts", "list"), pardoned.host.Name)
}

func TestWhatAnOldStateRestatesOverrulesNothingLater(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, older, newer := w.startOld(sixth, 1)[0], filepath.Join(t.TempDir(), "older"), filepath.Join(t.TempDir(), "newer")
	removed, rulings := w.banned.host, filepath.Join(n.Data, "rulings")
	goBack := func(backup string) {
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
		_, err := harness.Run(t, nil, "restore", "--data", n.Data, backup)
		require.NoError(t, err)
		n.Start(t)
		harness.AwaitHealth(t, n)
	}
	require.NoError(t, n.RequestCrawl(t.Context(), removed.Name))
	n.Do(t, "crawl", "close")
	n.Do(t, "backup", older)
	n.Do(t, "crawl", "open") // of which the sixth release makes no ruling
	restartAs(t, n, sixth.program)
	middle := filepath.Join(t.TempDir(), "middle")
	n.Do(t, "backup", middle)
	restartAs(t, n, "")
	n.Do(t, "hosts", "remove", removed.Name)
	n.Do(t, "backup", newer)
	n.Stop(t)
	require.NoError(t, os.RemoveAll(n.Data))
	require.NoError(t, exec.Command(sixth.program, "restore", "--data", n.Data, older).Run())
	n.Program = sixth.program
	n.Start(t)
	harness.AwaitHealth(t, n)
	jumped := filepath.Join(t.TempDir(), "jumped") // the older state, with a head above the newer one's
	n.Do(t, "backup", jumped)
	n.Program = ""

	for _, stale := range []string{older, middle, jumped} {
		n.Stop(t)
		require.NoError(t, os.RemoveAll(rulings)) // as on a disk of that age
		goBack(stale)
		require.Eventually(t, func() bool {
			kept, _ := os.ReadFile(rulings)
			return bytes.Contains(kept, []byte(removed.Name))
		}, harness.Patience, 100*time.Millisecond)
		n.Stop(t)
		goBack(newer)
		require.NotContains(t, n.Do(t, "crawl", "status"), "closed")
		require.NotContains(t, n.Do(t, "hosts", "list"), removed.Name)
	}
}

func TestDisksOfTheSixthReleaseTakeWhatWasDecidedUntilTheUpgrade(t *testing.T) {
	t.Parallel()
	for name, count := range map[string]int{"a lone node": 1, "a cluster that was rolled": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t).withBucket()
			nodes, added, copies := w.startOld(sixth, count), w.steady[1].host, map[*harness.Node]string{}
			n := nodes[0]
			require.NoError(t, n.RequestCrawl(t.Context(), w.steady[0].host.Name))
			w.post(w.steady[0])
			w.seen = harness.Follow(t, n.URL, 0).AwaitHead(t, w.steady[0].DID, w.steady[0].Head.Commit.String())
			w.awaitRewrite(n)
			for _, n := range nodes {
				n.Stop(t)
				copies[n] = filepath.Join(t.TempDir(), "copy")
				require.NoError(t, os.CopyFS(copies[n], os.DirFS(n.Data)))
				n.Start(t)
				harness.AwaitHealth(t, nodes...)
			}
			n.Do(t, "hosts", "add", added.Name)
			n.Do(t, "crawl", "close")
			for _, n := range nodes {
				restartAs(t, n, seventh.program)
			}
			w.awaitInBucket(added.Name)
			var late *harness.Node
			for _, member := range status(t, n).Nodes {
				if !member.Voter {
					late = nodes[slices.IndexFunc(nodes, func(n *harness.Node) bool { return n.ClusterAddr == member.Addr })]
				}
			}
			if n == late {
				n = nodes[1]
			}
			for _, n := range nodes {
				n.Kill()
				putBack(t, n, copies[n])
				n.Program = ""
			}

			for _, n := range nodes {
				if n != late { // a member that is down holds nothing up
					n.Start(t)
				}
			}
			harness.Await(t, func() error {
				for _, n := range nodes {
					if n != late && n.HealthIs(t.Context(), http.StatusServiceUnavailable, "names a later history") == nil {
						_, _ = n.Try(t, "cluster", "skip-recovery", "--yes") // the wait may have ended
					}
				}
				return n.Health(t.Context())
			})
			require.Contains(t, n.Do(t, "crawl", "status"), "closed")
			require.Contains(t, n.Do(t, "hosts", "list"), added.Name)
		})
	}
}

func TestARestoreReadsNoHostThatTheSixthReleaseHadRemoved(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, removed, backup := w.startOld(sixth, 1)[0], w.banned.host, filepath.Join(t.TempDir(), "relay.backup")
	n.Do(t, "hosts", "add", removed.Name)
	n.Do(t, "backup", backup)
	n.Do(t, "hosts", "remove", removed.Name)
	restartAs(t, n, "")
	n.Stop(t)
	require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
	_, err := harness.Run(t, nil, "restore", "--data", n.Data, backup)
	require.NoError(t, err)
	n.Start(t)
	harness.AwaitHealth(t, n)
	if strings.Contains(n.Do(t, "hosts", "list"), removed.Name) {
		err = errors.New("the removed host is read again")
	}
	testkit.OpenBug(t, "rulings that a restore misses", err)
}
