//go:build regress

package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

// This is scenarios/migrations.yaml in small, with the directory at a distance.
func TestAWaveOfUnannouncedMovesHoldsUpNoFeedWithinThePublicLimit(t *testing.T) {
	var end time.Time
	load.Run(t, `
network: {hosts: 20, accounts: 1500, largest_host: 200, repo_records: 10}
load: {rate: 50, duration: 20s, frame_bytes: 1000}
relay:
  nodes: [{count: 1}]
misbehaviour: [{kind: migrate, variant: unannounced_same_key, count: 600, at: 5s, over: 12s}]
expect: {worst_p99: 2s, replays: 0}
`, func(w *load.World) {
		harness.SetLinks(t, kernel.Link{Delay: 20 * time.Millisecond}, harness.Addresses(w.Nodes...), []string{w.Directory})
		end = w.End
	})
	require.Less(t, time.Since(end), 2*time.Minute)
}

// Each account's first commit is read only after its move, and its new host is silent.
func TestHundredsOfAccountsThatMovedBeforeTheirFirstLookupAreFoundTogether(t *testing.T) {
	harness.NeedsSimulation(t)
	w, dids := newWorld(t, 1), make([]string, 600)
	feed := harness.Follow(t, w.nodes[0].URL, 0)
	passed := w.post(atptest.NewAccount("first"), w.home).Seq
	time.Sleep(10 * time.Second)
	began := time.Now()
	for i := range dids {
		a := atptest.NewAccount(fmt.Sprint("moved", i))
		w.publish(a, w.other)
		w.publish(a, w.home)
		w.post(a, w.other)
		w.home.Send(t, a.SyncFrame(passed), a.Export(0)) // so only its calls show it
		dids[i] = a.DID
	}
	time.Sleep(time.Until(began.Add(80 * time.Second))) // a refusal, and a resync at a silent host
	history := feed.History()
	require.Zero(t, len(slices.DeleteFunc(dids, func(did string) bool { return len(history.Of(did, harness.Sync)) == 1 })))
}
