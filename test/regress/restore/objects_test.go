//go:build regress

package restore

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func writesRulings(r *http.Request) bool {
	return r.Method == http.MethodPut && strings.Contains(r.URL.Path, "_rulings")
}

func (w *world) rulingsObjects(server *fakebucket.Server) (keys []string) {
	list, err := server.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
	require.NoError(w.t, err)
	for _, object := range list.Contents {
		if _, name, _ := strings.Cut(object.Key, "_rulings/"); strings.Contains(name, "-") {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

// One store's upload is slow, and lands after a later ruling was confirmed. The bucket takes no conditional write.
func TestASlowUploadUndoesNoConfirmedRuling(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 3, archiveEnv(server)...).found()
	n := w.nodes[0]
	w.flow(n)
	w.awaitStatus(n, allArchived)
	time.Sleep(30 * time.Second)
	backup := w.backup()
	var held atomic.Bool
	release := make(chan struct{})
	server.SetFault(func(answer http.ResponseWriter, r *http.Request) bool {
		if writesRulings(r) && held.CompareAndSwap(false, true) {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			<-release
		}
		return fakebucket.LikeBackblaze(answer, r)
	})
	require.NotContains(t, n.Do(t, "domains", "ban", "first.example.com"), "a restore would undo it")
	require.NotContains(t, n.Do(t, "domains", "ban", "banned.example.com"), "a restore would undo it")
	require.True(t, held.Load())
	for _, n := range w.nodes {
		n.Kill()
	}
	close(release)
	time.Sleep(time.Second)

	fresh := harness.NewNode(t, w.directory.URL)
	fresh.Env = n.Env
	require.NoError(t, w.restore(fresh, backup))
	w.start(fresh)
	harness.AwaitHealth(t, fresh)
	require.NoError(t, w.lacksBan(fresh))
}

func TestManyRulingsLeaveFewObjectsOfWhichARestartReadsNoneBeforeItLeads(t *testing.T) {
	t.Parallel()
	harness.OnBothShapes(t, func(t *testing.T, count int) {
		server := fakebucket.Start(t)
		w := newWorld(t, count, archiveEnv(server)...).found()
		n := w.nodes[0]
		w.flow(n)
		w.awaitStatus(n, allArchived)
		backup := w.backup()
		var domains []string
		for i := range 150 {
			domains = append(domains, fmt.Sprintf("banned%d.example.com", i))
		}
		require.NotContains(t, n.Do(t, append([]string{"domains", "ban"}, domains...)...), "a restore would undo it")
		require.Eventually(t, func() bool { return len(w.rulingsObjects(server)) <= 16 }, harness.Patience, time.Second)

		server.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", func(r *http.Request) bool {
			return r.Method == http.MethodGet && strings.Contains(r.URL.Path, "_rulings")
		}))
		w.restart()
		server.SetFault(nil)
		w.stop(w.nodes...)
		fresh := harness.NewNode(t, w.directory.URL)
		fresh.Env = n.Env
		require.NoError(t, w.restore(fresh, backup))
		w.start(fresh)
		harness.AwaitHealth(t, fresh)
		require.Subset(t, strings.Fields(fresh.Do(t, "domains", "list")), domains)
	})
}

// SeaweedFS makes the second of two uploads to one name wait for two seconds.
func TestOneStoreOfThreeUploadsACommandsRuling(t *testing.T) {
	harness.NeedsSimulation(t)
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 3, archiveEnv(server)...).found()
	w.flow(w.nodes[0])
	time.Sleep(30 * time.Second)
	var writes atomic.Int32
	server.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
		if writesRulings(r) {
			writes.Add(1)
			time.Sleep(200 * time.Millisecond)
		}
		return false
	})
	require.NotContains(t, w.nodes[0].Do(t, "domains", "ban", "banned.example.com"), "a restore would undo it")
	time.Sleep(30 * time.Second)
	require.EqualValues(t, 1, writes.Load())
}

func TestStrangersCrawlsShareTheirObjects(t *testing.T) {
	harness.NeedsSimulation(t)
	w, n, server, _ := archivedWorld(t)
	backup := w.backup()
	var writes atomic.Int32
	server.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
		if writesRulings(r) {
			writes.Add(1)
		}
		return false
	})
	var hosts []string
	for range 9 {
		host := harness.NewHost(t)
		body := strings.NewReader(`{"hostname":"` + host.Name + `"}`)
		answer, err := http.Post(n.URL+"/xrpc/com.atproto.sync.requestCrawl", "application/json", body)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, http.StatusOK, answer.StatusCode)
		hosts = append(hosts, host.Name)
		time.Sleep(time.Second)
	}
	time.Sleep(6 * time.Second)
	require.LessOrEqual(t, writes.Load(), int32(3))
	w.loseAndRestore(n, backup)
	require.Subset(t, strings.Fields(n.Do(t, "hosts", "list")), hosts)
}

func TestARestoreWaitsAtADamagedObjectOfLaterRulings(t *testing.T) {
	t.Parallel()
	w, server, _ := ruledInTheBucketAlone(t)
	n, keys := w.nodes[0], w.rulingsObjects(server)
	_, err := server.Backend.PutObject(fakebucket.Name, keys[len(keys)-1], map[string]string{}, strings.NewReader("DWRUL\x01"), 6, nil)
	require.NoError(t, err)
	w.start(n)
	w.awaitWaiting(n, "later takedowns")
	require.Contains(t, n.Output(), keys[len(keys)-1]+": the rulings are damaged")
}

func TestARestoreWaitsWhileTheNewestObjectOfRulingsIsMissing(t *testing.T) {
	t.Parallel()
	w, server, _ := ruledInTheBucketAlone(t)
	n, keys := w.nodes[0], w.rulingsObjects(server)
	_, err := server.Backend.DeleteObject(fakebucket.Name, keys[len(keys)-1])
	require.NoError(t, err)
	w.start(n)
	w.awaitWaiting(n, "later takedowns")
	require.Contains(t, n.Output(), "put their objects back")
}

func TestAnOldDiskWaitsBesideABucketThatOnlyFailsToList(t *testing.T) {
	w, n, server, saved := archivedWorld(t)
	old := w.snapshot(n).Data
	w.rule(n)
	n.Kill()
	n.Data = old
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool { return r.URL.Query().Has("list-type") }))
	w.start(n)
	w.awaitWaiting(n, "the archive cannot be read")
	server.SetFault(nil)
	w.requireRuled(n, saved)
}

func TestAStoreSavesAgainWhatTheBucketHasLost(t *testing.T) {
	harness.NeedsSimulation(t)
	w, n, server, _ := archivedWorld(t)
	backup := w.backup()
	n.Do(t, "domains", "ban", "banned.example.com")
	for _, key := range w.rulingsObjects(server) {
		_, err := server.Backend.DeleteObject(fakebucket.Name, key)
		require.NoError(t, err)
	}
	time.Sleep(11 * time.Minute)
	w.loseAndRestore(n, backup)
	require.NoError(t, w.lacksBan(n))
}

func TestABucketWithVersioningKeepsNothingOfMergedObjects(t *testing.T) {
	harness.NeedsSimulation(t)
	w, n, server, _ := archivedWorld(t)
	server.KeepVersions(t)
	for i := range 40 {
		n.Do(t, "domains", "ban", fmt.Sprintf("banned%d.example.com", i))
	}
	time.Sleep(10 * time.Second)
	w.restart() // which sweeps the bucket, as each hour does
	time.Sleep(time.Minute)
	list, err := server.Backend.ListBucketVersions(fakebucket.Name, nil, nil)
	require.NoError(t, err)
	for _, item := range list.Versions {
		if marker, is := item.(*gofakes3.DeleteMarker); is {
			require.NotContains(t, marker.Key, "_rulings")
		}
	}
	require.LessOrEqual(t, len(w.rulingsObjects(server)), 16)
}
