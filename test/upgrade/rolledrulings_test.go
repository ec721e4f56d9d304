//go:build upgrade

package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// banSteadily bans domains through each node in turn. The function that it returns stops that, and gives the bans that were called safe.
func banSteadily(t *testing.T, nodes []*harness.Node) (stop func() []string) {
	var targets []harness.Node // copies, since a restart changes the others
	for _, n := range nodes {
		target := *n
		target.Program = ""
		targets = append(targets, target)
	}
	var confirmed []string
	var stopped atomic.Bool
	var banning sync.WaitGroup
	banning.Go(func() {
		for i := 0; !stopped.Load(); i++ {
			domain := fmt.Sprint("ban", i, ".example.com")
			output, err := targets[i%len(targets)].Try(t, "domains", "ban", domain)
			if err == nil && !strings.Contains(output, "restore") {
				confirmed = append(confirmed, domain)
			}
		}
	})
	return func() []string {
		stopped.Store(true)
		banning.Wait()
		return confirmed
	}
}

// backUpArchived returns a backup whose events are all in the bucket.
func (w *world) backUpArchived(n *harness.Node) string {
	backup, author := filepath.Join(w.t.TempDir(), "relay.backup"), w.steady[0]
	n.Do(w.t, "hosts", "add", author.host.Name)
	w.post(author)
	w.seen = harness.Follow(w.t, n.URL, 0).AwaitHead(w.t, author.DID, author.Head.Commit.String())
	w.awaitRewrite(n)
	n.Do(w.t, "backup", backup)
	return backup
}

func TestTheBucketHasEveryBanThatWasConfirmedDuringARollingUpgrade(t *testing.T) {
	t.Parallel()
	w := newWorld(t).withBucket()
	nodes := w.startOld(eighth, 3)
	backup, stop := w.backUpArchived(nodes[0]), banSteadily(t, nodes)
	defer stop()
	var own []string // so that no stage is without a ban
	for i, n := range nodes {
		restartAs(t, n, "")
		harness.AwaitHealth(t, nodes...)
		own = append(own, fmt.Sprint("stage", i, ".example.com"))
		harness.Await(t, func() error {
			output, err := n.Try(t, "domains", "ban", own[i])
			if err == nil && strings.Contains(output, "restore") {
				return fmt.Errorf("it is not confirmed: %s", output)
			}
			return err
		})
	}
	requireUpgraded(t, nodes[0])
	confirmed := stop()
	for _, n := range nodes {
		n.Kill()
	}
	t.Log(len(confirmed), "bans")

	restored := harness.NewNode(t, w.directory.URL)
	restored.Env = nodes[0].Env
	restoreBackup(t, restored, backup)
	require.Subset(t, strings.Fields(restored.Do(t, "domains", "list")), append(confirmed, own...))
}

func TestAnUpgradeAsksAboutTheRulingsThatTheSeventhReleasesRestoreHasMissed(t *testing.T) {
	t.Parallel()
	w := newWorld(t).withBucket()
	n := w.startOld(seventh, 1)[0]
	backup := w.backUpArchived(n)
	n.Stop(t)
	n.Data = copyFolder(t, n)
	n.Start(t)
	harness.Await(t, func() error { return n.HealthIs(t.Context(), http.StatusOK, "was moved or copied") })
	n.Do(t, "domains", "ban", "moved.example.com")
	n.Kill()
	restoreBackup(t, n, backup)
	require.NotContains(t, n.Do(t, "domains", "list"), "moved.example.com")
	n.Do(t, "domains", "ban", "restored.example.com")

	restartAs(t, n, "")
	harness.Await(t, func() error { return n.HealthIs(t.Context(), http.StatusOK, "(ban domain: 1)") })
	listed := strings.Fields(strings.Split(n.Do(t, "cluster", "rulings"), "\n")[1])
	require.NotContains(t, n.Do(t, "cluster", "accept-rulings", listed[0], "--yes"), "a restore would undo")
	n.Do(t, "cluster", "adopt-archive", "--yes")
	n.Do(t, "domains", "ban", "adopted.example.com")
	n.Kill()

	restoreBackup(t, n, backup)
	require.Subset(t, strings.Fields(n.Do(t, "domains", "list")), []string{"moved.example.com", "restored.example.com", "adopted.example.com"})
}

func TestAnOldDiskTakesTheSeventhReleasesRulingsFromABucketThatRefusesToList(t *testing.T) {
	t.Parallel()
	w := newWorld(t).withBucket()
	n := w.startOld(seventh, 1)[0]
	w.backUpArchived(n)
	n.Do(t, "domains", "ban", "earlier.example.com")
	require.NoError(t, syscall.Kill(n.Pid(), syscall.SIGSTOP))
	copied := copyFolder(t, n)
	require.NoError(t, syscall.Kill(n.Pid(), syscall.SIGCONT))
	n.Do(t, "domains", "ban", "later.example.com")
	n.Kill()

	putBack(t, n, copied)
	lists := func(r *http.Request) bool { return r.URL.Query().Has("list-type") }
	w.bucket.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", lists))
	n.Program = ""
	n.Start(t)
	harness.AwaitHealth(t, n)
	require.Contains(t, n.Do(t, "domains", "list"), "later.example.com")
}

// restoreBackup runs the node's own program.
func restoreBackup(t *testing.T, n *harness.Node, backup string) {
	require.NoError(t, os.RemoveAll(n.Data))
	_, err := harness.RunProgram(t, n.Program, nil, "restore", "--data", n.Data, backup)
	require.NoError(t, err)
	n.Start(t)
	harness.AwaitHealth(t, n)
}
