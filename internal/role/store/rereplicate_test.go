package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// sealedCluster has one sealed extent, whole on stores 1 to 3.
func sealedCluster(t *testing.T, stores int) (*cluster, model.ExtentID, []record) {
	c := newCluster(t, model.Copies)
	records := c.inOneExtent(func(w *extent.Writer) []record { return c.write(w, 60) })
	id := records[0].at.Extent
	c.awaitWhole(id, 1, 2, 3)
	for more := model.Copies + 1; more <= stores; more++ {
		c.start(&node{id: model.NodeID(more), fs: vfs.NewCrashableMem(), dir: dir})
	}
	return c, id, records
}

// inOneExtent writes until all the records lie in one extent with three stores, and seals that.
// A writer rightly leaves a store that is slow for a moment, as any is on a busy machine.
func (c *cluster) inOneExtent(write func(*extent.Writer) []record) []record {
	for {
		records := write(c.writer(time.Hour))
		id := records[0].at.Extent
		if records[len(records)-1].at.Extent == id && len(c.extent(id).Stores) == model.Copies {
			c.seal(records)
			return records
		}
		c.mu.Lock()
		clear(c.extents)
		c.mu.Unlock()
	}
}

func (c *cluster) flipByte(store model.NodeID, at model.Location) {
	n := c.nodes[store]
	file, err := n.fs.OpenReadWrite(fmt.Sprintf("%s/%012d.v1", n.dir, at.Extent), vfs.WriteCategoryUnspecified)
	require.NoError(c.tb, err)
	defer file.Close()
	b := make([]byte, 1)
	_, err = file.ReadAt(b, int64(at.End()-1))
	require.NoError(c.tb, err)
	_, err = file.WriteAt([]byte{^b[0]}, int64(at.End()-1))
	require.NoError(c.tb, err)
}

func (c *cluster) awaitReadable(records []record, store model.NodeID) {
	c.tb.Helper()
	c.eventually(func() bool {
		_, err := c.read(records, rpc.Bulk, store)
		return err == nil
	})
	c.requireReadable(records, store)
}

func (c *cluster) reportedLost(id model.ExtentID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.lost, id)
}

func TestCopyMovesToANewStoreAndTheOldOneIsDeleted(t *testing.T) {
	t.Parallel()
	c, id, records := sealedCluster(t, 4)
	c.nodes[2].stop()
	c.nodes[3].stop()
	c.edit(id, func(e *model.Extent) { e.Stores, e.Whole = []model.NodeID{4}, []model.NodeID{1} })
	c.awaitWhole(id, 1, 4)
	c.start(c.cutPower(4))
	c.requireReadable(records, 4)

	c.edit(id, func(e *model.Extent) { e.Whole = []model.NodeID{4} })
	c.eventually(func() bool { return c.nodes[1].Usage().Stored == 0 })
	names, err := c.nodes[1].fs.List(dir)
	require.NoError(t, err)
	require.Empty(t, model.Without(names, "probe"))
}

func TestRereplicationDoesNotQueueBehindReplays(t *testing.T) {
	t.Parallel()
	c, id, _ := sealedCluster(t, 4)
	c.nodes[2].stop()
	c.nodes[3].stop()
	c.eventually(c.nodes[1].BlockHistory)
	c.edit(id, func(e *model.Extent) { e.Stores, e.Whole = []model.NodeID{4}, []model.NodeID{1} })
	c.awaitWhole(id, 1, 4)
}

func TestOldDiskIsRecountedAndCompleted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var backup *vfs.MemFS
	records := c.inOneExtent(func(w *extent.Writer) []record {
		first := c.write(w, 20)
		backup = c.nodes[3].fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		return append(first, c.write(w, 20)...)
	})
	id := records[39].at.Extent
	c.awaitWhole(id, 1, 2, 3)

	c.nodes[3].stop()
	c.nodes[2].hang.Lock() // so that the loss is reported before it is mended
	c.nodes[1].hang.Lock()
	c.start(&node{id: 3, fs: backup, dir: dir})
	c.awaitWhole(id, 1, 2)
	c.nodes[1].hang.Unlock()
	c.nodes[2].hang.Unlock()
	c.awaitWhole(id, 1, 2, 3)
	c.requireReadable(records, 3)
}

func TestASurplusCopyStaysUntilTheOthersAreReadAndSound(t *testing.T) {
	t.Parallel()
	c, id, records := sealedCluster(t, 3)
	stopped := []*node{c.cutPower(1), c.cutPower(2), c.cutPower(3)} // or a scrub may mend a copy by the plan that still names the first
	for _, n := range stopped {
		c.nodes[n.id] = n
	}
	c.flipByte(2, records[10].at)
	c.flipByte(3, records[10].at)
	c.edit(id, func(e *model.Extent) { e.Stores, e.Whole = []model.NodeID{2, 3}, []model.NodeID{2, 3} })
	for _, n := range stopped {
		c.start(n)
	}
	stored := func() bool { return c.nodes[1].Usage().Stored > 0 }
	require.Never(t, func() bool { return !stored() }, 3*time.Second, 10*time.Millisecond)
	c.flipByte(2, records[10].at)
	c.eventually(func() bool { return !stored() })
	c.requireReadable(records, 3)
}

func TestCopiesDamagedInDifferentPlacesMendEachOther(t *testing.T) {
	t.Parallel()
	c, id, records := sealedCluster(t, 3)
	c.nodes[3].stop()
	c.flipByte(1, records[10].at)
	c.flipByte(2, records[20].at)
	c.flipByte(1, records[21].at)
	c.requireReadable(records, 1, 2)
	c.awaitReadable(records, 1)
	c.awaitReadable(records, 2)
	c.awaitWhole(id, 1, 2, 3)
}

func TestDamageWithNoGoodCopyIsReportedAndTheRestIsKept(t *testing.T) {
	t.Parallel()
	c, id, records := sealedCluster(t, 3)
	c.nodes[2].stop()
	c.nodes[3].stop()
	c.flipByte(1, records[10].at)
	_, err := c.read(records[10:11], rpc.Bulk, 1) // a live read would be served from memory
	require.ErrorIs(t, err, extent.ErrNoRecord)
	c.eventually(func() bool { return c.reportedLost(id) })
	c.requireReadable(slices.Concat(records[:10], records[11:]), 1)
}

func TestScrubFindsDamageThatNobodyReads(t *testing.T) {
	t.Parallel()
	c, id, records := sealedCluster(t, 3)
	c.nodes[2].stop()
	c.nodes[3].stop()
	c.flipByte(1, records[59].at)
	c.eventually(func() bool { return c.reportedLost(id) })
}

func TestDiskThatKeepsFailingOrHangsIsReported(t *testing.T) {
	c := newCluster(t, 0)
	n := c.start(&node{id: 1, fs: vfs.NewMem(), dir: dir, failAfter: 100 * time.Millisecond})
	sound := func() bool { return !n.Failing() }
	n.failSync.Store(true)
	c.eventually(n.Failing)
	n.failSync.Store(false)
	c.eventually(sound)
	n.hang.Lock()
	c.eventually(n.Failing)
	n.hang.Unlock()
	c.eventually(sound)
}
