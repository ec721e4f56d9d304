//go:build regress

package stores

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

func TestEventsThatADiskKeepsFailingToReadWaitForAnOperator(t *testing.T) {
	for name, mends := range map[string]bool{"given up": false, "read again": true} {
		t.Run(name, func(t *testing.T) {
			harness.NeedsSimulation(t)
			w := newWorld(t, "DRIFTWOOD_MAX_DISK=32MiB", "DRIFTWOOD_REWRITE_AFTER=10s")
			w.withBucket()
			n := w.add()
			w.send(10, 500)
			saved := w.relayed()
			n.Stop(t) // later events go to another file
			n.Machine(t).SetDisk(kernel.Disk{Unreadable: files(n)[0]})
			n.Start(t)
			w.send(800, 60_000)
			require.Contains(t, w.await(hasLost).Window.LostDoubt, "still there")
			w.eventually("the cause in health, beside a full or nearly full disk", func() bool {
				says := func(status int) bool { return n.HealthIs(t.Context(), status, "the feed slows or stands") == nil }
				return says(http.StatusOK) || says(http.StatusServiceUnavailable)
			})
			time.Sleep(2 * time.Minute)
			require.Zero(t, w.status().Window.Rewritten, "it gives nothing up by itself")

			if mends {
				n.Machine(t).SetDisk(kernel.Disk{})
				require.Equal(t, saved, w.relayed()[:len(saved)])
			} else {
				n.Do(t, "cluster", "skip-lost", "--yes")
				later := harness.Subscribe(t, n.URL, saved.Last().Seq).AwaitHead(t, w.author.DID, w.author.Head.Commit.String())
				require.Len(t, later, 800)
			}
			require.Zero(t, w.await(archived).Window.Lost)
		})
	}
}
