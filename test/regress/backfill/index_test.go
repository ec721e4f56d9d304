//go:build regress

package backfill

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"driftwood.example/driftwood/internal/sim/record"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// The import has the host's head, and the feed then brings a commit from before that.
func TestAPageIsOfOneMomentWhileTheFeedIsBehindTheImport(t *testing.T) {
	w := newWorld(t)
	a := w.old(1, notes)
	late := []*atptest.Commit{a.unseen(a.put(notes, 1))}
	late = append(late, a.unseen(remove(notes, 1), a.put(notes, 2)))
	w.start(1, "--keep-records=all")
	harness.Await(t, func() error { return a.compareLookups(w.nodes[0], notes, 100) })

	feed := harness.Subscribe(t, w.nodes[0].URL, 0)
	bring := func(i int) {
		w.host.Host.Send(t, late[i].Frame(int64(i+1)), nil)
		feed.AwaitHead(t, a.DID, late[i].Head.Commit.String())
	}
	bring(0)
	a.requireRefused("RecordsOwed")
	bring(1)
	a.requireLookups()
}

// longAgoInParts is longAgo for more than a commit can hold. The host sees only the last part.
func (a *account) longAgoInParts(writes []atptest.Write) {
	a.Now = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
	a.Commit(writes[1:]...)
	for _, write := range writes {
		digest := sha256.Sum256(write.Record)
		a.records[write.Path] = record.ShortCID(digest[:])
	}
	a.longAgo(writes[0])
}

// Each account spans several files of the import, which are merged once the node has more memory.
func TestAPlanByAccountHasOnlyItsRowsOnceImportedFilesAreMerged(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	for range 16 {
		var writes []atptest.Write
		for i := range 800 {
			writes = append(writes, noisy(chance, notes, i, 1_000), noisy(chance, likes, i, 10))
		}
		w.fresh().longAgoInParts(writes)
	}
	w.start(1, "--keep-records=all", "--memory=512MiB")
	w.requireFirstAnswer()
	w.accounts[0].write(w.accounts[0].put(notes, 800))
	w.restart("--keep-records=all")
	time.Sleep(time.Minute)

	n, asked := w.nodes[0], commitsOf(likes, notes)
	for _, a := range w.accounts {
		asked.DIDs = []string{a.DID}
		require.NoError(t, w.compareNarrow(n, n, asked, func(did string) bool { return did == a.DID }))
	}
	asked.DIDs = wire.List(w.accounts, func(a *account) string { return a.DID })
	require.NoError(t, w.compareNarrow(n, n, asked, func(string) bool { return true }))
}

func TestAListPassesAnyNumberOfDeletedRecords(t *testing.T) {
	const count = 30_000
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	w := newWorld(t)
	a := w.fresh()
	writes := make([]atptest.Write, count)
	for i := range writes {
		writes[i] = a.put(likes, i)
	}
	a.longAgoInParts(writes)
	w.startWithBucket(1)
	w.requireFirstAnswer()
	keys := slices.Sorted(maps.Keys(a.recordsIn(likes)))
	for some := range slices.Chunk(keys[1:count-1], 200) {
		deletes := wire.List(some, func(name string) atptest.Write { return atptest.Write{Path: name} })
		w.seq++
		w.host.Host.Send(t, a.Commit(deletes...).Frame(w.seq), nil)
	}
	time.Sleep(time.Minute)
	n := w.nodes[0]
	harness.Await(t, func() error { _, err := a.get(n, keys[0]); return err })
	w.bucket.SetFault(func(http.ResponseWriter, *http.Request) bool { time.Sleep(700 * time.Millisecond); return false })

	for _, reverse := range []bool{false, true} {
		got, pages := map[string]uint64{}, 0
		for cursor, more := "", true; more; more, pages = cursor != "", pages+1 {
			page, err := a.page(n, likes, fmt.Sprint("&reverse=", reverse, "&cursor=", cursor))
			require.NoError(t, err)
			got, cursor = page.addTo(got), page.Cursor
		}
		require.ElementsMatch(t, []string{keys[0], keys[count-1]}, slices.Collect(maps.Keys(got)))
		require.Greater(t, pages, 2, "no page ended early")
	}
}

func TestHealthNamesAnIndexThatStandsStill(t *testing.T) {
	w := newWorld(t)
	a := w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	obstacle := filepath.Join(w.nodes[0].Data, "index")
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	_, err := a.page(w.nodes[0], notes, "")
	require.ErrorContains(t, err, "503")
	time.Sleep(time.Minute)
	warns := func() error {
		return w.nodes[0].HealthIs(t.Context(), http.StatusOK, "index of the kept records stands still")
	}
	harness.Await(t, warns)
	require.NoError(t, os.Remove(obstacle))
	a.requireLookups()
	require.Error(t, warns())
}
