//go:build regress

package stores

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// deleteOldest deletes the first segment's object.
func (w *world) deleteOldest(server *fakebucket.Server) {
	list, err := server.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
	require.NoError(w, err)
	for _, object := range list.Contents {
		if strings.HasSuffix(object.Key, ".segment") {
			_, err = server.Backend.DeleteObject(fakebucket.Name, object.Key)
			require.NoError(w, err)
			return
		}
	}
	w.Fatal("the bucket has no segment")
}

func (w *world) page(n *harness.Node, path string) string {
	request, err := http.NewRequest(http.MethodGet, n.URL+path, nil)
	require.NoError(w, err)
	request.SetBasicAuth("admin", n.Password)
	answer, err := http.DefaultClient.Do(request)
	require.NoError(w, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	require.NoError(w, err)
	return string(text)
}

const ledPastALoss = `(?s)OutdatedCursor.*lost from every store.*commit`

func TestTheOperatorIsToldOfSegmentsThatTheBucketHasLost(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	n := w.add()
	w.save(3, 500)
	w.save(3, 500)
	before := w.await(archived).Window
	w.deleteOldest(server)
	require.Regexp(t, ledPastALoss, w.add("DRIFTWOOD_ROLES=edge").Do(t, "tail", "--cursor", "0", "-n", "1"))
	require.Less(t, w.await(func(c wire.Cluster) bool { return c.Window.Missing == 1 }).Window.Events, before.Events)
	w.eventually("health to warn", func() bool { return strings.Contains(w.page(n, "/xrpc/_health"), "the bucket has lost 1 segments") })
	w.eventually("the metric", func() bool {
		return strings.Contains(w.page(n, "/admin/metrics"), "driftwood_cluster_segments_missing 1")
	})

	n.Do(t, "cluster", "skip-lost", "--yes")
	w.await(func(c wire.Cluster) bool { return c.Window.Missing == 0 && len(c.Window.Problems) == 0 })
}

func TestWhatAnUnfinishedCopyOfThePrefixLacksIsNotCalledLost(t *testing.T) {
	w := newWorld(t)
	original, unfinished := w.withBucket(), fakebucket.Start(t)
	n := w.add()
	w.save(3, 500)
	saved := w.save(3, 500)
	w.await(archived)
	n.Stop(t)
	w.copyObjects(original, unfinished)
	w.deleteOldest(unfinished)
	n.Env = append(n.Env, fakebucket.Env(unfinished.URL)...)
	n.Start(t)
	harness.AwaitHealth(t, n)
	w.requireNotCalledLost(saved[0].Seq)
	w.await(hasProblem("finish the copy"))

	w.copyObjects(original, unfinished)
	w.await(func(c wire.Cluster) bool { return len(c.Window.Problems) == 0 })
	harness.RequireReplay(t, saved, n)

	w.deleteOldest(unfinished)
	n.Stop(t)
	n.Start(t)
	w.await(hasLost)
	n.Do(t, "cluster", "skip-lost", "--yes")
	require.Regexp(t, ledPastALoss, n.Do(t, "tail", "--cursor", "0", "-n", "1"))
}

func TestABucketThatDeniesWhatItLacksIsUsed(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	server.SetFault(server.DenyMissing())
	w.add()
	secret := w.send(3, 500)
	w.relayed()
	w.await(archived)
	w.erase()
	require.False(t, server.Holds(t, secret))
}

func TestABucketThatCannotBeListedStillGetsUploads(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	n := w.add()
	w.save(3, 500)
	before := w.await(archived).Window.Archived
	server.SetFault(fakebucket.RefuseIf(http.StatusInternalServerError, "InternalError", func(r *http.Request) bool { return r.URL.Query().Has("list-type") }))
	w.restart(n)
	harness.Await(t, func() error { // after a reboot, only an operator knows that the disk lacks no ruling
		_, _ = n.Try(t, "cluster", "skip-recovery", "bucket", "--yes") // a warm start has no wait
		return n.Health(t.Context())
	})
	w.send(1, 500)
	w.await(func(c wire.Cluster) bool { return c.Window.Archived > before })
}

func TestAFullBucketGetsRoomBackAfterItsStoresHaveRestartedInTurn(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_RETENTION=1m")
	server := w.withBucket()
	w.add(noStore)
	stores := []*harness.Node{w.add(storeOnly), w.add(storeOnly)}
	secret := w.send(1, 500)
	w.relayed()
	w.await(archived)
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "QuotaExceeded", func(r *http.Request) bool { return r.Method == http.MethodPut }))
	for _, n := range stores {
		w.restart(n)
		harness.AwaitHealth(t, n)
	}
	require.True(t, server.Holds(t, secret))
	w.await(func(c wire.Cluster) bool { return c.Trimmed == c.Head })
	w.eventually("the sweep", func() bool { return !server.Holds(t, secret) })
}
