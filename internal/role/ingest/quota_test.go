package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestOnlyHostsOverTheDiskLimitAreDelayed(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.locked(func() { c.diskFree = 6_000_000 })
	c.awaitBacklogRate(6_000_000 / 30)
	large, earlier, small := c.newPDS(), c.newPDS(), c.newPDS()
	a := large.account("alice")
	large.assign()
	for cursor := range int64(2) {
		large.postLarge(a)
		large.awaitCursor(0, cursor+1)
	}
	large.post(a, 2)
	earlier.post(earlier.account("bob"), 1)
	earlier.change(func(h *model.Host) { h.DiskUse = model.DiskUse{Bytes: 2e6, Recent: 2e6, At: time.Now()} })
	earlier.assign()
	small.post(small.account("carol"), 20)
	small.change(func(h *model.Host) { h.DiskUse = model.DiskUse{Bytes: 1e7, Recent: 1e5, At: time.Now()} })
	small.assign()
	small.awaitCursor(0, 20)
	c.await("the leader is told", func() bool {
		return c.reports[large.id].Throttle == model.ThrottleQuota && c.reports[large.id].Recent > 1_500_000 && c.reports[earlier.id].Throttle == model.ThrottleQuota
	})
	for p, read := range map[*pds]int64{large: 2, earlier: 0} {
		progress, _ := c.ingest.Progress(p.id)
		require.Equal(t, read, progress.Settled)
	}

	c.locked(func() { c.diskFree = 1e9 })
	requireChain(t, large.awaitCursor(0, 4), a)
	earlier.awaitCursor(0, 1)
}
