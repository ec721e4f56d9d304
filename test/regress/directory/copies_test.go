//go:build regress

package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestACommitThatHasWaitedForTheDirectoryGetsNoSeqWithoutItsCopies(t *testing.T) {
	for name, stopped := range map[string]int{"one of its stores stops": 1, "all do": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
			for _, store := range w.nodes[1:][:stopped] {
				store.Kill()
			}
			time.Sleep(5 * time.Second)
			w.down.Store(false)
			require.Len(t, live.AwaitHead(t, a.DID, waiting.Head.CID).Of(a.DID, harness.Commit), 2)
		})
	}
}
