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

	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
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
	awaitInFile(t, n, takenDown.DID)

	n.Kill()
	restoreInPlace(t, n, backup)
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
	restored := w.banned
	n.Do(t, "backup", backup)
	require.NoError(t, n.RequestCrawl(t.Context(), restored.host.Name))
	w.post(restored)
	n.AwaitCursor(t, restored.host.URL, 1)
	n.Do(t, "accounts", "redact", restored.DID, "--yes", "--no-wait")
	n.Do(t, "accounts", "restore", restored.DID)
	restartAs(t, n, sixth.program)
	n.Stop(t)
	copied := copyFolder(t, n)

	n.Program = seventh.program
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
	require.NotContains(t, n.Do(t, "accounts", "takedowns"), restored.DID)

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
	require.Contains(t, n.Do(t, "hosts", "list"), restored.host.Name)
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

// restoreInPlace takes a stopped lone node.
func restoreInPlace(t *testing.T, n *harness.Node, backup string) {
	require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
	_, err := harness.Run(t, nil, "restore", "--data", n.Data, backup)
	require.NoError(t, err)
	n.Program = ""
	n.Start(t)
	harness.AwaitHealth(t, n)
}

// That release recorded no removal, and a host that was not restated may only have been next in turn.
func TestARestoreFromBeforeVersion7DropsNoHostAndKeepsItsBans(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, backup := w.startOld(sixth, 1)[0], filepath.Join(t.TempDir(), "relay.backup")
	removed, banned, kept := w.steady[0], w.steady[1], w.steady[2]
	n.Do(t, "hosts", "add", removed.host.Name, banned.host.Name, kept.host.Name)
	n.Do(t, "backup", backup)
	n.Do(t, "hosts", "remove", removed.host.Name)
	n.Do(t, "hosts", "ban", banned.host.Name)
	restartAs(t, n, "")
	n.Stop(t)
	restoreInPlace(t, n, backup)
	w.post(banned, removed, kept)
	feed := harness.Follow(t, n.URL, 0)
	feed.AwaitHead(t, removed.DID, removed.Head.Commit.String())
	require.Empty(t, feed.AwaitHead(t, kept.DID, kept.Head.Commit.String()).Of(banned.DID))
	require.Contains(t, n.Do(t, "hosts", "list", "--status=banned"), banned.host.Name)

	n.Do(t, "hosts", "remove", removed.host.Name)
	n.Stop(t)
	restoreInPlace(t, n, backup)
	require.NotContains(t, n.Do(t, "hosts", "list"), removed.host.Name)
}

func copyFolder(t *testing.T, n *harness.Node) string {
	copied := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copied, os.DirFS(n.Data)))
	return copied
}

func awaitInFile(t *testing.T, n *harness.Node, text string) {
	require.Eventually(t, func() bool {
		kept, _ := os.ReadFile(filepath.Join(n.Data, "rulings"))
		return bytes.Contains(kept, []byte(text))
	}, harness.Patience, 100*time.Millisecond)
}

func TestOldDisksWithoutABucketTakeWhatAStoreHasOfTheUpgrade(t *testing.T) {
	t.Parallel()
	for name, upgraded := range map[string]string{"by the seventh release": seventh.program, "by this program": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			nodes, added, copies := w.startOld(sixth, 4), w.steady[1], map[*harness.Node]string{}
			require.NoError(t, nodes[0].RequestCrawl(t.Context(), w.steady[0].host.Name))
			w.post(w.steady[0])
			harness.Follow(t, nodes[0].URL, 0).AwaitHead(t, w.steady[0].DID, w.steady[0].Head.Commit.String())
			for _, n := range nodes {
				n.Stop(t)
				copies[n] = copyFolder(t, n)
				n.Start(t)
				harness.AwaitHealth(t, nodes...)
			}
			var voters []*harness.Node
			var current *harness.Node
			for _, member := range status(t, nodes[0]).Nodes {
				n := nodes[slices.IndexFunc(nodes, func(n *harness.Node) bool { return n.ClusterAddr == member.Addr })]
				if member.Voter {
					voters = append(voters, n)
				} else {
					current = n
				}
			}
			n := voters[0]
			n.Do(t, "hosts", "add", added.host.Name)
			n.Do(t, "crawl", "close")
			w.post(added)
			harness.Follow(t, n.URL, 0).AwaitHead(t, added.DID, added.Head.Commit.String())
			for _, n := range nodes {
				n.Kill()
			}
			for _, n := range nodes {
				n.Program = upgraded
				n.Start(t)
			}
			awaitInFile(t, current, added.host.Name)
			for _, n := range nodes {
				n.Kill()
				n.Program = ""
			}

			for _, n := range voters {
				putBack(t, n, copies[n])
				n.Start(t)
			}
			current.Start(t)
			harness.AwaitHealth(t, n)
			harness.Await(t, func() error {
				if !strings.Contains(n.Do(t, "hosts", "list"), added.host.Name) {
					return errors.New("the added host is not read")
				}
				return nil
			})
			require.Contains(t, n.Do(t, "crawl", "status"), "closed")
		})
	}
}

// The old disk runs alone, and is upgraded first. Its file of rulings then stands for a store that rejoins.
func TestAnUpgradeTakesNothingThatAnOlderDiskHasRestated(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, author := w.startOld(sixth, 1)[0], w.steady[0]
	n.Do(t, "hosts", "add", author.host.Name, w.steady[1].host.Name)
	n.Do(t, "crawl", "close")
	n.Stop(t)
	older := copyFolder(t, n)
	n.Start(t)
	harness.AwaitHealth(t, n)
	n.Do(t, "crawl", "open")
	n.Do(t, "hosts", "remove", w.steady[1].host.Name)
	w.post(author)
	harness.Follow(t, n.URL, 0).AwaitHead(t, author.DID, author.Head.Commit.String())
	n.Stop(t)
	sound := copyFolder(t, n)

	putBack(t, n, older)
	n.Start(t)
	harness.AwaitHealth(t, n)
	restartAs(t, n, "")
	n.Do(t, "domains", "ban", "offered.example.com")
	awaitInFile(t, n, w.steady[1].host.Name)
	n.Stop(t)
	stale, err := os.ReadFile(filepath.Join(n.Data, "rulings"))
	require.NoError(t, err)
	putBack(t, n, sound)
	require.NoError(t, os.WriteFile(filepath.Join(n.Data, "rulings"), stale, 0o600))
	n.Start(t)
	harness.AwaitHealth(t, n)
	require.Eventually(t, func() bool { return strings.Contains(n.Do(t, "domains", "list"), "offered") }, harness.Patience, time.Second)
	require.NotContains(t, n.Do(t, "crawl", "status"), "closed")
	require.NotContains(t, n.Do(t, "hosts", "list"), w.steady[1].host.Name)
}

func TestABucketOfTheSeventhReleaseRestoresItsRulings(t *testing.T) {
	t.Parallel()
	w := newWorld(t).withBucket()
	n, backup, author := w.startOld(seventh, 1)[0], filepath.Join(t.TempDir(), "relay.backup"), w.steady[0]
	n.Do(t, "hosts", "add", author.host.Name)
	w.post(author)
	w.seen = harness.Follow(t, n.URL, 0).AwaitHead(t, author.DID, author.Head.Commit.String())
	w.awaitRewrite(n)
	n.Do(t, "backup", backup)
	n.Do(t, "domains", "ban", "common.example.com")
	n.Do(t, "crawl", "close")
	n.Stop(t)
	n.Data = copyFolder(t, n)
	n.Start(t)
	harness.Await(t, func() error { return n.HealthIs(t.Context(), http.StatusOK, "was moved or copied") })
	n.Do(t, "domains", "ban", "moved.example.com")
	n.Kill()

	require.NoError(t, os.RemoveAll(n.Data))
	_, err := harness.Run(t, nil, "restore", "--data", n.Data, backup)
	require.NoError(t, err)
	n.Program = ""
	n.Start(t)
	harness.Await(t, func() error { return n.HealthIs(t.Context(), http.StatusServiceUnavailable, "(ban domain: 1)") })
	listed := strings.Fields(strings.Split(n.Do(t, "cluster", "rulings"), "\n")[1])
	n.Do(t, "cluster", "accept-rulings", listed[0], "--yes")
	harness.AwaitHealth(t, n)
	require.Subset(t, strings.Fields(n.Do(t, "domains", "list")), []string{"common.example.com", "moved.example.com"})
	require.Contains(t, n.Do(t, "crawl", "status"), "closed")
}

// Only nodes with this program are up when the rulings are made, and only the bucket and a backup are left of them.
func TestTheLastReleaseRestoresTheRulingsOfAnUpgradeThatWasNotFinished(t *testing.T) {
	t.Parallel()
	w := newWorld(t).withBucket()
	nodes, backup, author := w.startOld(eighth, 3), filepath.Join(t.TempDir(), "relay.backup"), w.steady[0]
	n := nodes[0]
	n.Do(t, "hosts", "add", author.host.Name)
	w.post(author)
	w.seen = harness.Follow(t, n.URL, 0).AwaitHead(t, author.DID, author.Head.Commit.String())
	w.awaitRewrite(n)
	n.Do(t, "backup", backup)
	for _, n := range nodes[:2] {
		restartAs(t, n, "")
		harness.AwaitHealth(t, nodes...)
	}
	nodes[2].Stop(t)
	harness.Await(t, func() error {
		_, err := n.Try(t, "domains", "ban", "meanwhile.example.com")
		return err
	})
	require.NotContains(t, n.Do(t, "crawl", "close"), "a restore would undo it")
	for _, n := range nodes {
		n.Kill()
	}

	old := harness.NewNode(t, w.directory.URL)
	old.Env, old.Program = n.Env, eighth.program
	output, err := exec.Command(eighth.program, "restore", "--data", old.Data, backup).CombinedOutput()
	require.NoError(t, err, "%s", output)
	old.Start(t)
	harness.AwaitHealth(t, old)
	require.Contains(t, old.Do(t, "domains", "list"), "meanwhile.example.com")
	require.Contains(t, old.Do(t, "crawl", "status"), "closed")
}

func TestTheSeventhReleaseMissesNoRulingInSilenceAfterAnUpgradeIsTurnedBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t).withBucket()
	n, author := w.startOld(seventh, 1)[0], w.steady[0]
	n.Do(t, "hosts", "add", author.host.Name)
	w.post(author)
	w.seen = harness.Follow(t, n.URL, 0).AwaitHead(t, author.DID, author.Head.Commit.String())
	w.awaitRewrite(n)
	n.Stop(t)
	copied := copyFolder(t, n)
	n.Program = ""
	n.Start(t)
	harness.AwaitHealth(t, n)
	n.Do(t, "domains", "ban", "upgraded.example.com")
	n.Stop(t)

	putBack(t, n, copied)
	output, err := exec.Command(seventh.program, "restore", "--data", n.Data).CombinedOutput()
	require.NoError(t, err, "%s", output)
	n.Program = seventh.program
	n.Start(t)
	harness.Await(t, func() error {
		return n.HealthIs(t.Context(), http.StatusServiceUnavailable, "may have later takedowns")
	})
	require.Contains(t, n.Output(), "run a newer driftwood")
	list, err := w.bucket.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
	require.NoError(t, err)
	for _, object := range list.Contents {
		if strings.HasSuffix(object.Key, "_rulings/all") || strings.HasSuffix(object.Key, "_rulings/0000000000000000") {
			_, err = w.bucket.Backend.DeleteObject(fakebucket.Name, object.Key)
			require.NoError(t, err)
		}
	}
	harness.AwaitHealth(t, n)
	require.NotContains(t, n.Do(t, "domains", "ban", "back.example.com"), "until the bucket takes it")

	restartAs(t, n, "")
	require.Eventually(t, func() bool { return strings.Contains(n.Do(t, "domains", "list"), "upgraded") }, harness.Patience, time.Second)
	require.Contains(t, n.Do(t, "domains", "list"), "back.example.com")
}
