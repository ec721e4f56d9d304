package blackbox

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestRestoreFindsCopiesThatHadMovedSince(t *testing.T) {
	t.Parallel()
	r := newSplitRelay(t)
	r.head.Stop(t)
	outdated := filepath.Join(t.TempDir(), "outdated")
	require.NoError(t, os.CopyFS(outdated, os.DirFS(r.head.Data)))
	r.startHead()
	successors := r.addStores(3)
	for _, n := range r.stores {
		r.head.Do(t, "cluster", "remove", n.ClusterAddr)
		destroy(t, n)
	}
	require.Eventually(t, func() bool { // a restore waits for a store of whose removal no other has heard
		record, _ := os.ReadFile(filepath.Join(successors[0].Data, "node.json"))
		var known struct{ Stores []any }
		return json.Unmarshal(record, &known) == nil && len(known.Stores) == len(successors)
	}, harness.Patience, 100*time.Millisecond)

	destroy(t, r.head)
	r.head.Data = outdated
	_, err := harness.Run(t, nil, "restore", "--data", outdated)
	require.NoError(t, err)
	for _, n := range successors {
		n.Stop(t)
		n.Start(t, storeFlags...)
	}
	r.startHead()
	r.requireSaved()
}

func TestStoreThatWasGivenUpReturnsWithTheLastCopies(t *testing.T) {
	t.Parallel()
	r := newSplitRelay(t)
	absent := r.giveUpAStore()
	for _, n := range r.stores {
		destroy(t, n)
	}
	absent.Start(t, storeFlags...)
	r.addStores(2)
	r.requireSaved()
}

func TestStoreThatWasGivenUpDeletesCopiesThatOthersHave(t *testing.T) {
	t.Parallel()
	r := newSplitRelay(t)
	absent := r.giveUpAStore()
	files, err := filepath.Glob(filepath.Join(absent.Data, "extents", "*.v1"))
	require.NoError(t, err)
	require.NotEmpty(t, files)
	absent.Start(t, storeFlags...)
	for _, file := range files {
		harness.Await(t, func() error {
			if _, err := os.Stat(file); !os.IsNotExist(err) {
				return fmt.Errorf("%s is still there", file)
			}
			return nil
		})
	}
	r.requireSaved()
}

var storeFlags = []string{"--roles", "store"}

// splitRelay is three stores, and a head with the other roles.
type splitRelay struct {
	*world
	head   *harness.Node
	stores []*harness.Node
	saved  harness.History // in sealed extents, on all three
}

func newSplitRelay(t *testing.T) *splitRelay {
	r := &splitRelay{world: newWorld(t)}
	r.head = harness.NewNode(t, r.directory.URL)
	harness.Link(r.head)
	r.startHead()
	r.head.Do(t, "cluster", "init")
	r.stores = r.addStores(3)
	r.announce(r.head)
	r.saved = r.flow(r.head)
	r.requireSaved()
	return r
}

func (r *splitRelay) startHead() {
	r.head.Start(r.t, "--roles", "ingest,sequencer,edge", "--repair-after", "1s")
}

func (r *splitRelay) addStores(count int) (stores []*harness.Node) {
	for range count {
		n := harness.NewNode(r.t, r.directory.URL)
		n.Join = r.head.Join
		n.Start(r.t, storeFlags...)
		stores = append(stores, n)
	}
	harness.AwaitHealth(r.t, stores...)
	return stores
}

// giveUpAStore kills a store, and returns it once a new one has taken over its copies.
func (r *splitRelay) giveUpAStore() *harness.Node {
	absent := r.stores[0]
	absent.Kill()
	r.stores[0] = r.addStores(1)[0]
	r.awaitCopies(absent.ClusterAddr)
	return absent
}

// awaitCopies waits until no copy is missing, and none is expected at an address.
func (r *splitRelay) awaitCopies(notAt string) {
	awaitStatus(r.t, r.head, func(status clusterStatus) bool {
		for _, n := range status.Nodes {
			if n.Addr == notAt && n.Extents > 0 {
				return false
			}
		}
		return status.UnderReplicated == 0
	})
}

// requireSaved restarts the head, which seals its extents and empties its cache, and replays from the stores.
func (r *splitRelay) requireSaved() {
	r.head.Kill()
	r.startHead()
	harness.AwaitHealth(r.t, r.head)
	r.awaitCopies("")
	harness.RequireReplay(r.t, r.saved, r.head)
}
