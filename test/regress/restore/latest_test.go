//go:build regress

package restore

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

const frequentBackups = "DRIFTWOOD_BACKUP_EVERY=20s"

func backingUp(t *testing.T, count int, env ...string) (*world, *fakebucket.Server) {
	harness.NeedsSimulation(t)
	server := fakebucket.Start(t)
	return newWorld(t, count, slices.Concat(archiveEnv(server), []string{frequentBackups}, env)...).found(), server
}

// awaitBackup returns once the bucket has one that was begun after the call.
func (w *world) awaitBackup() wire.Cluster {
	since := time.Now()
	return w.awaitStatus(w.nodes[0], func(c wire.Cluster) bool {
		return c.Window.Backups.Bytes > 0 && c.Window.Backups.AgeSeconds < time.Since(since).Seconds()-1
	})
}

func (w *world) backupObjects(server *fakebucket.Server, suffix string) (keys []string) {
	list, err := server.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
	require.NoError(w.t, err)
	for _, object := range list.Contents {
		if strings.Contains(object.Key, "/_backups/") && strings.HasSuffix(object.Key, suffix) {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

// loseEveryMachine leaves empty ones at other addresses.
func (w *world) loseEveryMachine() {
	for i, old := range w.nodes {
		old.Kill()
		w.nodes[i] = harness.NewNode(w.t, w.directory.URL)
		w.nodes[i].Env = old.Env
	}
	if len(w.nodes) > 1 {
		harness.Link(w.nodes...)
	}
}

func (w *world) restoreLatest(n *harness.Node, args ...string) (string, error) {
	return harness.Run(w.t, n.Env, append([]string{"restore", "--latest", "--data", n.Data}, args...)...)
}

// The newest events are in the bucket only half a minute after a backup has listed them.
func TestThreeCommandsRestoreARelayFromItsBucketAlone(t *testing.T) {
	harness.OnBothShapes(t, func(t *testing.T, count int) {
		w, _ := backingUp(t, count, "DRIFTWOOD_REWRITE_AFTER=30s")
		time.Sleep(15 * time.Second)
		saved := w.flow(w.nodes[0])
		w.awaitBackup()
		lost := w.flow(w.nodes[0]).Last().Seq
		w.loseEveryMachine()

		n := w.nodes[0]
		report, err := w.restoreLatest(n)
		require.NoError(t, err)
		require.Contains(t, report, fmt.Sprint("at seq ", saved.Last().Seq, ","))
		require.Contains(t, report, "cluster finish-restore")
		w.start(w.nodes...)
		preview, err := n.Try(t, "cluster", "finish-restore")
		require.ErrorContains(t, err, "add --yes")
		require.Equal(t, count > 1, strings.Contains(preview, "it would give up the store"), "a lone node takes its predecessor's place")
		require.Contains(t, preview, "it would adopt the bucket")
		require.NotContains(t, n.Do(t, "cluster", "finish-restore", "--yes"), "gave up the lost events")

		status := w.awaitStatus(n, voters(count))
		require.Empty(t, status.Window.Problems)
		require.Empty(t, status.Awaited)
		w.requireGoesOn(saved)
		w.awaitHealth(n, http.StatusOK, `"ok"`)
		w.awaitBackup()

		harness.Subscribe(t, n.URL, lost).AwaitRefusal(t, "OutdatedCursor")
		n.Do(t, "cluster", "admit-cursors", "--yes")
		whole := w.flow(n)
		for _, edge := range w.nodes {
			lines := strings.Split(edge.Do(t, "tail", "--cursor", fmt.Sprint(lost), "-n", "1"), "\n")
			require.Contains(t, lines[0], "OutdatedCursor")
			require.Contains(t, lines[1], fmt.Sprint(whole[len(saved)].Seq), "it goes on with the first event after the jump")
		}
	})
}

func TestAdmittedCursorsAreOnlyThoseOfTheJumpsSoFar(t *testing.T) {
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	_, err := n.Try(t, "cluster", "admit-cursors", "--yes")
	require.ErrorContains(t, err, "never jumped")
	loseSome := func() (seq, micros int64) {
		w.flow(n)
		backup := w.backup()
		seq = w.flow(n).Last().Seq
		time.Sleep(time.Second)
		micros = time.Now().UnixMicro()
		w.goBack(n, backup)
		w.start(n)
		harness.AwaitHealth(t, n)
		return seq, micros
	}
	// goesOn reports whether a consumer of records gets an event. Either way it must first be told.
	goesOn := func(cursor int64) bool {
		conn, buffered, _, err := ws.Dial(t.Context(), fmt.Sprint("ws://", n.Listen, "/subscribe?cursor=", cursor))
		require.NoError(t, err)
		defer conn.Close()
		stream := struct {
			io.Reader
			io.Writer
		}{conn, conn}
		if buffered != nil {
			stream.Reader = buffered
		}
		for told := false; ; {
			message, err := wsutil.ReadServerText(stream)
			told = told || strings.Contains(fmt.Sprint(string(message), err), "OutdatedCursor")
			if err != nil || strings.Contains(string(message), `"commit"`) {
				require.True(t, told)
				return err == nil
			}
		}
	}
	seq, micros := loseSome()
	require.False(t, goesOn(micros))
	n.Do(t, "cluster", "admit-cursors", "--yes")
	laterSeq, laterMicros := loseSome()
	for cursor, admitted := range map[int64]bool{seq: true, micros: true, laterSeq: false, laterMicros: false} {
		require.Equal(t, admitted, goesOn(cursor), cursor)
	}
}

func TestBackupsInTheBucketExpireAndKeepNothingOnTheStores(t *testing.T) {
	w, server := backingUp(t, 1, "DRIFTWOOD_RETENTION=2m")
	n := w.nodes[0]
	for end := time.Now().Add(5 * time.Minute); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		w.host.Send(t, w.account.Post().Frame(w.host.Sent().Last().Seq+1), nil)
	}
	status := w.awaitStatus(n, func(c wire.Cluster) bool { return allArchived(c) && len(w.files(n)) == 0 })
	require.Zero(t, status.Window.ReplacedFiles)
	require.InDelta(t, 6, len(w.backupObjects(server, ".json")), 1)
	require.Regexp(t, `Backup +the newest in the bucket is \S+ old`, n.Do(t, "cluster", "status"))
	require.Contains(t, n.Metrics(t), "driftwood_cluster_backup_interval_seconds 20")
}

func TestTheLatestBackupIsTheNewestWholeOneOfTheRelayItself(t *testing.T) {
	w, server := backingUp(t, 1)
	original, trial := w.nodes[0], harness.NewNode(t, w.directory.URL)
	trial.Env = original.Env
	_, err := w.restoreLatest(trial)
	require.ErrorContains(t, err, "has no")
	earlier := w.flow(original).Last().Seq
	w.awaitBackup()
	between := time.Now()
	saved := w.flow(original)
	w.awaitBackup()

	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool {
		return r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/_backups/") && strings.HasSuffix(r.URL.Path, ".json")
	}))
	w.flow(original)
	original.AwaitOutput(t, "cannot save a backup")
	original.Kill()
	server.SetFault(nil)
	whole := w.backupObjects(server, ".json")

	report, err := w.restoreLatest(trial, "--before", between.UTC().Format(time.RFC3339Nano))
	require.NoError(t, err)
	require.Contains(t, report, fmt.Sprint("at seq ", earlier, ","))
	report, err = w.restoreLatest(trial)
	require.NoError(t, err)
	require.Contains(t, report, fmt.Sprint("at seq ", saved.Last().Seq, ","))
	require.Contains(t, report, "The bucket has events up to seq")
	w.start(trial)
	w.flow(trial)
	time.Sleep(2 * time.Minute)
	require.Equal(t, whole, w.backupObjects(server, ".json"), "a trial saves none")

	trial.Do(t, "cluster", "finish-restore", "--yes")
	w.nodes[0] = trial
	w.awaitBackup()
	w.awaitBackup()
	require.Len(t, w.backupObjects(server, "0"), len(w.backupObjects(server, ".json")), "the parts of the unfinished one are gone")
}

func TestFinishingARestoreWithNoBucketGivesUpTheLostMachinesAndTheirEvents(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, 3).found()
	saved := w.flow(w.nodes[0])
	w.awaitStatus(w.nodes[0], voters(3))
	backup := w.backup()
	w.stop(w.nodes...)
	n := w.nodes[0]
	require.NoError(t, os.RemoveAll(n.Data))
	require.NoError(t, w.restore(n, backup))
	w.start(n)
	w.awaitWaiting(n, "skip-recovery lost-nodes --yes")

	_, err := n.Try(t, "cluster", "skip-recovery")
	require.ErrorContains(t, err, `The wait is "lost-nodes"`)
	_, err = n.Try(t, "cluster", "skip-recovery", "voters", "--yes")
	require.ErrorContains(t, err, `is not "voters"`)
	_, err = n.Try(t, "cluster", "finish-restore")
	require.ErrorContains(t, err, `it would end the wait "lost-nodes"`)
	w.awaitWaiting(n, "lost-nodes")

	output := n.Do(t, "cluster", "finish-restore", "--yes")
	for _, step := range []string{`"lost-nodes"`, "gave up the store", "gave up the lost events"} {
		require.Contains(t, output, step)
	}
	w.post()
	harness.Subscribe(t, n.URL, saved.Last().Seq).AwaitHead(t, w.account.DID, w.account.Head.Commit.String())
	require.Empty(t, w.awaitStatus(n, allRewritten).Window.Problems)
}

func TestSkippingNamesTheWaitThatItEnds(t *testing.T) {
	w := newWorld(t, 3).found()
	w.awaitStatus(w.nodes[0], voters(3))
	w.nodes[2].Kill()
	n := w.nodes[1]
	n.Kill()
	n.Reboot(t)
	w.start(n)
	w.awaitWaiting(n, "skip-recovery voters --yes")
	_, err := n.Try(t, "cluster", "skip-recovery", "bucket", "--yes")
	require.ErrorContains(t, err, `is not "bucket"`)
	var ended struct{ Wait string }
	require.NoError(t, json.Unmarshal([]byte(n.Do(t, "cluster", "skip-recovery", "voters", "--yes", "--json")), &ended))
	require.Equal(t, "voters", ended.Wait)
	w.flow(n)
}

func TestAClusterShrinksToOneNodeAndGrowsAgain(t *testing.T) {
	for _, zones := range []bool{false, true} {
		t.Run(fmt.Sprint("zones=", zones), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 3)
			for i, n := range w.nodes {
				if zones {
					n.Flags = []string{"--zone", fmt.Sprint("zone", i)}
				}
			}
			last, leaving := w.found().nodes[2], w.nodes[:2]
			saved := w.flow(last)
			last.Do(t, "cluster", "remove", leaving[0].ClusterAddr)
			leaving[0].AwaitEnd(t)
			_, err := last.Try(t, "cluster", "remove", leaving[1].ClusterAddr)
			require.ErrorContains(t, err, "add --yes")
			copies := func() int { return w.awaitStatus(last, func(wire.Cluster) bool { return true }).SyncCopies }
			last.Do(t, "cluster", "drain", leaving[1].ClusterAddr, "--yes", "--no-wait")
			last.Do(t, "cluster", "drain", leaving[1].ClusterAddr, "--undo")
			require.Equal(t, 2, copies())

			w.post()
			require.Contains(t, last.Do(t, "cluster", "remove", leaving[1].ClusterAddr, "--yes"), "one voter is left")
			leaving[1].AwaitEnd(t)
			require.Equal(t, 1, copies())
			_, err = last.Try(t, "cluster", "remove", last.ClusterAddr, "--yes")
			require.ErrorContains(t, err, "add a node first")
			w.nodes = []*harness.Node{last}
			w.requireGoesOn(saved)
			join := last.Join
			last.Join = []string{last.ClusterAddr}
			w.restart()
			w.requireGoesOn(saved)

			for _, n := range leaving {
				require.NoError(t, os.RemoveAll(n.Data))
				n.Join = join
			}
			w.start(leaving...)
			w.nodes = append(w.nodes, leaving...)
			w.awaitStatus(last, voters(3))
			require.Equal(t, 2, copies())
			w.requireGoesOn(saved)
		})
	}
}

func TestABackupDoesNotCountWhileItsEventsAreStuckOnTheStores(t *testing.T) {
	w, server := backingUp(t, 1)
	w.flow(w.nodes[0])
	w.awaitBackup()
	server.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", func(r *http.Request) bool {
		return r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, ".segment")
	}))
	w.flow(w.nodes[0])
	time.Sleep(2 * time.Minute)
	w.loseEveryMachine()
	server.SetFault(nil)

	n := w.nodes[0]
	_, err := w.restoreLatest(n)
	require.NoError(t, err)
	w.start(n)
	require.NotContains(t, n.Do(t, "cluster", "finish-restore", "--yes"), "gave up the lost events")
	relayed := w.flow(n).Of(w.account.DID, harness.Commit)
	require.Len(t, relayed, len(w.host.Sent()))
}
