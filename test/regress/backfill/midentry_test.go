//go:build regress

package backfill

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// The node is far from the leader, so a debt can begin and end between a plan's two questions about it.
func TestAPlanByAccountThatEndsInsideAnEntryCountsIt(t *testing.T) {
	w := withDefaults(t)
	alice := w.old(300, notes)
	for _, roles := range []string{"ingest,store,sequencer,edge", "edge"} {
		n := harness.NewNode(t, w.directory.URL)
		w.nodes, n.Flags = append(w.nodes, n), []string{"--keep-records=all", "--roles=" + roles}
	}
	harness.Link(w.nodes...)
	w.startCluster()
	w.requireFirstAnswer()
	alice.write(alice.put(notes, 0))
	far, request := w.nodes[1], jetstream.PlanRequest{DIDs: []string{alice.DID}, Kinds: []string{"commit"}}
	harness.SetLinks(t, kernel.Link{Delay: 200 * time.Millisecond}, []string{far.ClusterAddr}, []string{w.nodes[0].ClusterAddr})
	w.slowest = 700 * time.Millisecond
	var whole int
	for _, millis := range []int{800, 1000, 1200, 1400, 10_000} {
		lead := time.Duration(millis) * time.Millisecond
		time.Sleep(70 * time.Second) // so that the entries do not rest
		alice.write(alice.put(notes, 0))
		go func() { time.Sleep(lead); alice.unseen(alice.put(notes, 1)); alice.sync() }()
		var plan jetstream.Plan
		err := harness.Call(t, far.URL, "", jetstream.Namespace+"planSnapshot", request, &plan)
		if err != nil || plan.Lacking.Accounts > 0 {
			continue
		}
		var blocks []string
		for _, segment := range plan.Segments {
			blocks = append(blocks, fmt.Sprint("segment=", segment.Name, "&blockIndex=0"))
		}
		got := newApp()
		got.load(t, w.nodes[0], blocks)
		require.Equal(t, 300, len(got.records()), "the sync came after %s", lead)
		whole++
	}
	require.Positive(t, whole)
}
