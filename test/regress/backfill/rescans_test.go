//go:build regress

package backfill

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// Computing takes no time here, so slow links stand for a large collection.
func TestAFirstPageDoesNotWaitBehindMadeUpCursors(t *testing.T) {
	const list = "com.atproto.sync.listReposByCollection?collection=" + notes
	w := newWorld(t)
	w.old(3, notes)
	w.start(3, "--keep-records=all")
	w.requireFirstAnswer()
	nodes := harness.Addresses(w.nodes...)
	harness.SetLinks(t, kernel.Link{Delay: 50 * time.Millisecond}, nodes, nodes)
	for _, n := range w.nodes {
		var crowd sync.WaitGroup
		for i := range 120 {
			crowd.Go(func() { _ = harness.Call(t, n.URL, "", fmt.Sprint(list, "&cursor=2-", i+1), nil, nil) }) // some are refused
		}
		time.Sleep(10 * time.Millisecond)
		began := time.Now()
		require.NoError(t, harness.Call(t, n.URL, "", list, nil, nil))
		took := time.Since(began)
		crowd.Wait()
		require.Less(t, took, 2*time.Second)
	}
}
