//go:build regress

package restore

import (
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// fill has a new host write eight segments of one size. It returns them, and a setting with which they fill the store.
func (w *world) fill(host *harness.Host) (files []string, full string) {
	n, before := w.nodes[0], w.files(w.nodes[0])
	account := atptest.NewAccount("large")
	w.directory.Publish(account.DID, account.Document(host.URL))
	require.NoError(w.t, n.RequestCrawl(w.t.Context(), host.Name))
	for i := range 8 {
		noise := make([]byte, 200_000)
		_, _ = rand.Read(noise) // it never fails
		commit := account.Commit(atptest.Write{Path: fmt.Sprint("a.b.c/", i), Record: atptest.Record(fmt.Sprintf("%x", noise))})
		n.AwaitCursor(w.t, host.URL, host.Send(w.t, commit.Frame(int64(i+1)), nil).Seq)
		w.awaitStatus(n, allRewritten)
	}
	w.awaitFiles(allRewritten)
	var bytes int64
	for _, file := range w.files(n) {
		info, err := os.Stat(file)
		require.NoError(w.t, err)
		if bytes += info.Size(); !slices.Contains(before, file) {
			files = append(files, file)
		}
	}
	return files, fmt.Sprint("DRIFTWOOD_MAX_DISK=", bytes)
}

// fillAndGoBack makes those files unknown. Their host is not to be read again, or the window itself would fill the store.
func (w *world) fillAndGoBack(backup string) (unknown []string, full string) {
	host := harness.NewHost(w.t)
	unknown, full = w.fill(host)
	w.nodes[0].Do(w.t, "hosts", "ban", host.Name)
	w.goBack(w.nodes[0], backup)
	return unknown, full
}

func TestUnknownFilesGiveWayToAFullStoreOldestFirst(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	saved := w.flow(n)
	w.awaitFiles(allRewritten)
	backup := w.backup()
	unknown, full := w.fillAndGoBack(backup)
	w.with(full).start(n)
	w.requireGoesOn(saved)
	require.NoFileExists(t, unknown[0])
	require.Subset(t, w.files(n), unknown[4:])
}

func TestUnknownFilesGiveWayToARecordThatNeedsMoreThanAWorkspace(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n, backup := w.nodes[0], w.backup()
	_, full := w.fillAndGoBack(backup)
	large := w.account.Commit(atptest.Write{Path: "a.b.c/large", Record: atptest.Record(strings.Repeat("x", 900_000))})
	w.host.Send(t, large.Frame(1), nil)
	w.with(full).start(n)
	n.AwaitCursor(t, w.host.URL, 1)
}

func TestALowerRetentionRelievesAFullStoreAtOnceAndNoFurther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	files, full := w.fill(harness.NewHost(t))
	w.with(full, shortRetention).restart()
	trimmed := w.awaitStatus(n, func(c wire.Cluster) bool { return c.Trimmed > 0 })
	later := w.awaitStatus(n, func(c wire.Cluster) bool { return c.KeptSeconds > trimmed.KeptSeconds+6 || c.Window.Segments == 0 })
	require.NotZero(t, later.Window.Segments)
	require.NoFileExists(t, files[0])
	require.FileExists(t, files[len(files)-1])
}
