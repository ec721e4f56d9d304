//go:build regress

package backfill

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestAStoresAbsenceBesideAFullOneCostsNeitherTheFeedNorAnImport(t *testing.T) {
	for name, leavesFirst := range map[string]bool{"full, then absent": false, "absent, then full": true} {
		t.Run(name, func(t *testing.T) {
			w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
			alice := w.old(1, notes)
			for key := range 54 {
				alice.longAgo(noisy(chance, notes, key, 300_000))
			}
			for _, disk := range []string{"4GB", "4GB", "64MB"} {
				n := harness.NewNode(t, w.directory.URL)
				w.nodes, n.Flags = append(w.nodes, n), []string{"--keep-records=" + notes, "--max-disk=" + disk, "--retention=10m"}
			}
			harness.Link(w.nodes...)
			w.startCluster()
			w.requireFirstAnswer(notes)
			absent, small := w.nodes[1], w.nodes[2]
			feed, sent := harness.Subscribe(t, w.nodes[0].URL, 0), 0
			write := func() {
				alice.write(noisy(chance, likes, 0, 300_000))
				time.Sleep(2 * time.Second)
				sent++
				require.Equal(t, sent, len(feed.History().Of(alice.DID, harness.Commit)))
				require.Less(t, sent, 200)
			}
			if leavesFirst {
				absent.CutPower(t)
			}
			for !strings.Contains(small.Output(), "the store is full") {
				write()
			}
			if !leavesFirst {
				absent.CutPower(t)
			}
			for range 30 {
				write()
			}
			absent.Start(t)
			harness.AwaitHealth(t, absent)
			w.requireSoon(notes)
			require.Equal(t, []int{1}, w.exports())

			// The copies come back with the room.
			time.Sleep(15 * time.Minute)
			require.Regexp(t, `(?m)^driftwood_store_stored_bytes 3\.\d+e\+07`, small.Metrics(t))
		})
	}
}
