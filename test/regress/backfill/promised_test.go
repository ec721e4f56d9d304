//go:build regress

package backfill

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/network/socket"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// withDefaults has the nodes keep within the directory's public limit.
func withDefaults(t *testing.T) *world {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	return newWorld(t)
}

// downloads plans for all accounts and for one. Its result reads those blocks, and requires so many records of each.
func (w *world) downloads(a *account) (requireRecords func(count int, when string)) {
	var plans [][]string
	for _, asked := range []consumer.Snapshot{commitsOf(notes), {Collections: []string{notes}, Kinds: []string{"commit"}, DIDs: []string{a.DID}}} {
		harness.Await(w.t, func() error {
			blocks, _, err := asked.Plan(w.t.Context(), w.nodes[0].URL)
			if err == nil {
				plans = append(plans, blocks)
			}
			return err
		})
	}
	return func(count int, when string) {
		w.t.Helper()
		for _, blocks := range plans {
			got := newApp()
			got.load(w.t, w.nodes[0], blocks)
			require.Equal(w.t, count, len(got.records()), when)
		}
	}
}

func TestASyncTakesOnlyDeletedRecordsFromADownload(t *testing.T) {
	w := withDefaults(t)
	alice := w.old(500, notes)
	w.keepAll()
	w.requireFirstAnswer()
	requireRecords := w.downloads(alice)
	w.locked(func() { alice.failing = true })
	alice.unseen(remove(notes, 0))
	alice.sync()
	time.Sleep(promised)
	requireRecords(500, "while the host gives no export")
	w.locked(func() { alice.failing = false })
	w.awaitTruth()
	requireRecords(499, "once the entry has ended")
}

func TestAnAccountThatReturnsIsInADownloadAgain(t *testing.T) {
	w := withDefaults(t)
	alice := w.old(500, notes)
	w.keepAll()
	w.requireFirstAnswer()
	requireRecords := w.downloads(alice)
	w.slowest = 20 * time.Second
	for range 2 {
		alice.setStatus("deactivated")
		time.Sleep(promised)
		requireRecords(0, "while it is inactive")
		alice.setStatus("")
		time.Sleep(promised)
		requireRecords(500, "before its entry")
		w.awaitTruth()
		requireRecords(500, "after its entry")
	}
	alice.setStatus("deleted")
	alice.setStatus("")
	time.Sleep(promised)
	requireRecords(0, "after its deletion")
}

// The stream first opens after a while, and without its first events, so the first sweep is that of a reset.
func TestAHostIsLackingUntilItsQuietAccountsAreKnown(t *testing.T) {
	for name, restarts := range map[string]bool{"plain": false, "restart": true} {
		t.Run(name, func(t *testing.T) {
			w := withDefaults(t)
			for range 500 {
				w.old(1, notes)
			}
			writer := w.accounts[0]
			unsent := [][]byte{frame.Info("OutdatedCursor"), writer.unseen(writer.put(notes, 1)).Frame(50)}
			w.on("subscribeRepos", func(answer http.ResponseWriter, _ *http.Request) { answer.WriteHeader(http.StatusBadGateway) })
			w.nodes = harness.StartRelay(t, w.directory.URL, 1, "--keep-records=all")
			first, resident := harness.NewLister(t), atptest.NewAccount("resident")
			w.directory.Publish(resident.DID, resident.Document(first.URL))
			first.Send(t, resident.Commit(atptest.Write{Path: likes + "/k0", Record: atptest.Record("like")}).Frame(1), resident.Export(0))
			w.nodes[0].Do(t, "hosts", "add", first.Name)
			time.Sleep(2 * time.Minute) // the first import has ended
			harness.SetLinks(t, kernel.Link{Delay: 100 * time.Millisecond}, harness.Addresses(w.nodes...), []string{w.directory.URL})
			w.crawl()
			time.Sleep(11 * time.Second)
			w.on("subscribeRepos", func(answer http.ResponseWriter, r *http.Request) {
				frames := unsent
				socket.Stream{Fill: func(batch *socket.Batch) socket.Step {
					for ; len(frames) > 0 && r.FormValue("cursor") == "0"; frames = frames[1:] {
						batch.Add(ws.OpBinary, frames[0])
					}
					return socket.Continue
				}}.Serve(answer, r)
			})
			for began := time.Now(); ; time.Sleep(time.Second) {
				require.Less(t, time.Since(began), 5*time.Minute)
				if restarts && time.Since(began) > 20*time.Second {
					restarts = false
					w.restart("--keep-records=all")
				}
				if plan, err := w.plan("", jetstream.PlanRequest{Collections: []string{notes}}); err == nil && plan.Lacking == (jetstream.Lacking{}) {
					require.NoError(t, w.compare(w.nodes[0], notes), fmt.Sprint("nothing is lacking after ", time.Since(began)))
					return
				}
			}
		})
	}
}
