//go:build regress

package directory

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// waitOnTheFirstStores returns a commit that waits for the directory, and is on the first three of six stores.
func waitOnTheFirstStores(t *testing.T) (*world, *harness.Feed, harness.Event) {
	w := &world{directory: newDirectory(t), t: t, home: harness.NewHost(t)}
	a, first := atptest.NewAccount("waits"), harness.NewNode(t, w.url)
	w.publish(a, w.home)
	w.nodes, first.Join = []*harness.Node{first}, []string{first.ClusterAddr}
	first.Start(t, "--roles", "ingest,sequencer,edge")
	first.Do(t, "cluster", "init")
	first.Do(t, "hosts", "add", w.home.Name)
	addStores := func() {
		for range 3 {
			store := harness.NewNode(t, w.url)
			store.Join, w.nodes = first.Join, append(w.nodes, store)
			store.Start(t, "--roles", "store")
			harness.AwaitHealth(t, store)
		}
	}
	addStores()
	live := harness.Follow(t, first.URL, 0)
	live.AwaitHead(t, a.DID, w.post(a, w.home).Head.CID)

	w.down.Store(true)
	waiting := w.post(a, w.home)
	time.Sleep(time.Second)
	addStores()
	return w, live, waiting
}

func TestACommitThatHasWaitedForTheDirectoryGetsNoSeqWithoutItsCopies(t *testing.T) {
	for name, stopped := range map[string]int{"one of its stores stops": 1, "all do": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, live, waiting := waitOnTheFirstStores(t)
			for _, store := range w.nodes[1:][:stopped] {
				store.Kill()
			}
			time.Sleep(5 * time.Second)
			w.down.Store(false)
			require.Len(t, live.AwaitHead(t, waiting.DID, waiting.Head.CID).Of(waiting.DID, harness.Commit), 2)
		})
	}
}

func TestACommitThatGetsItsSeqJustAfterItsStoresEndIsSaved(t *testing.T) {
	harness.NeedsSimulation(t)
	t.Parallel()
	w, live, waiting := waitOnTheFirstStores(t)
	first, stores := w.nodes[0], w.nodes[1:4]
	before := live.History().Last().Seq
	for _, store := range stores {
		store.CutPower(t)
	}
	w.down.Store(false)
	harness.Await(t, func() error { return first.HealthIs(t.Context(), http.StatusOK, "its stores are down") })
	require.Equal(t, before+1, harness.AwaitCluster(t, first, func(wire.Cluster) bool { return true }).Head)

	first.CutPower(t) // it has the frame in memory
	first.Start(t, "--roles", "ingest,sequencer,edge")
	for _, store := range stores[1:] { // the other is lost with its disk
		store.Start(t, "--roles", "store")
	}
	history := live.AwaitHead(t, waiting.DID, waiting.Head.CID)
	require.Equal(t, before+1, history.Last().Seq)
	harness.AwaitCluster(t, first, func(c wire.Cluster) bool { return c.UnderReplicated == 0 })
	harness.RequireReplay(t, history, first)
}
