//go:build regress

package backfill

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAccountsThatFailAmongSoundOnesHoldUpNoImport(t *testing.T) {
	w := newWorld(t)
	for i := range 400 {
		a := w.old(1, notes)
		a.failing, a.hidden = i%4 == 0, i%4 == 0
	}
	w.start(1, "--keep-records=all")
	time.Sleep(30 * time.Second)
	w.requireSoon()
	require.EqualValues(t, 100, w.lacking().Accounts)
}

func TestAHostThatOnlyAsksForPausesHoldsUpNoImport(t *testing.T) {
	w := newWorld(t)
	for range 20 {
		w.old(1, notes)
	}
	w.on("getRepo", func(answer http.ResponseWriter, _ *http.Request) { answer.WriteHeader(http.StatusTooManyRequests) })
	w.start(1, "--keep-records=all")
	time.Sleep(90 * time.Second)
	require.EqualValues(t, 20, w.lacking().Accounts)
}

func TestNewHostsWithoutAStreamKeepNoImportOpen(t *testing.T) {
	w := newWorld(t)
	w.old(1, notes)
	w.start(1, "--keep-records=all")
	for range 4 {
		server := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "subscribeRepos") {
				answer.WriteHeader(http.StatusBadGateway)
			}
			fmt.Fprint(answer, `{"did": "did:web:example.com", "repos": []}`)
		}))
		t.Cleanup(server.Close)
		w.nodes[0].Do(t, "hosts", "add", strings.Replace(server.URL, "127.0.0.1", "localhost", 1))
		time.Sleep(40 * time.Second)
	}
	w.requireSoon()
}

func TestACutLinkBetweenTwoStoresStopsNoBackfill(t *testing.T) {
	for roomiest := range 3 {
		t.Run(fmt.Sprint(roomiest), func(t *testing.T) {
			w := newWorld(t)
			alice := w.old(1, notes)
			for range 3 {
				n := harness.NewNode(t, w.directory.URL)
				w.nodes, n.Flags = append(w.nodes, n), []string{"--keep-records=all", "--max-disk=1GiB"}
			}
			w.nodes[roomiest].Flags[1] = "--max-disk=2GiB"
			harness.Link(w.nodes...)
			w.startCluster()
			w.requireFirstAnswer()
			for i := range w.nodes {
				harness.Cut(t, w.nodes[i].ClusterAddr, w.nodes[(i+1)%3].ClusterAddr)
				alice.write(alice.put(notes, i))
				time.Sleep(45 * time.Second)
				require.NoError(t, w.compare(w.nodes[(i+2)%3]))
				harness.Mend(t)
				time.Sleep(20 * time.Second)
			}
		})
	}
}

func TestAnExportThatSwellsLeavesOthersTheirRoom(t *testing.T) {
	w := newWorld(t)
	w.old(3, notes)
	large := noisy(rand.NewChaCha8([32]byte{}), likes, 0, 900_000)
	a := w.fresh()
	a.Now = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
	for i := range 60 {
		a.Commit(atptest.Write{Path: fmt.Sprint(likes, "/k", i), Record: large.Record})
	}
	blocks := a.Blocks(0)
	slices.SortFunc(blocks, bytes.Compare)
	w.host.Omit(t, a.SyncFrame(1), atptest.CAR(a.Head.Commit, slices.CompactFunc(blocks, bytes.Equal)...))
	w.start(1, "--keep-records=all", "--max-disk=64MB")
	w.requireFirstAnswer(notes)
	require.EqualValues(t, 1, w.lacking().Accounts)
}

func TestAnAccountWhoseEveryCommitIsASyncIsStoredOnlyAFewTimes(t *testing.T) {
	w := newWorld(t)
	alice := w.old(1000, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	for i := range 40 {
		commit := alice.unseen(alice.put(notes, i))
		commit.Message.Ops[0].Prev = nil
		alice.send(commit)
		time.Sleep(time.Second)
	}
	w.awaitTruth()
	require.Less(t, w.status().Rows, int64(10_000))
}

func TestASlowDownloadHoldsUpNoOther(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	alice := w.old(1, likes)
	for key := range 36 {
		alice.longAgo(noisy(chance, notes, key, 480_000))
	}
	w.start(1, "--keep-records=all", "--memory=512MiB")
	w.requireFirstAnswer(likes)
	blocks, _, err := commitsOf(notes).Plan(t.Context(), w.nodes[0].URL)
	require.NoError(t, err)
	answer, err := http.Get(w.nodes[0].URL + "/xrpc/" + jetstream.Namespace + "getSegment?" + strings.Replace(blocks[0], "segment", "name", 1))
	require.NoError(t, err)
	defer answer.Body.Close()
	body := answer.Body
	go func() {
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			_, err = io.CopyN(io.Discard, body, 128<<10)
		}
	}()
	began := time.Now()
	require.NoError(t, w.compare(w.nodes[0], likes))
	require.Less(t, time.Since(began), time.Second)
}
