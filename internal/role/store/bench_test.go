package store_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/store/disk"
	"driftwood.example/driftwood/test/testkit"
)

// realCluster has stores on the real disk. With one, the caller is on its node.
func realCluster(b *testing.B, stores int) (*cluster, *rpc.Network) {
	c := newCluster(b, 0)
	c.mu.Lock()
	c.view.SyncCopies = min(stores, 2)
	c.mu.Unlock()
	for id := range stores {
		c.start(&node{id: model.NodeID(id + 1), fs: vfs.Default, dir: filepath.Join(b.TempDir(), "extents")})
	}
	if stores == 1 {
		return c, c.nodes[1].net
	}
	return c, c.net
}

// fill appends b.N payloads, with 16 MB in flight.
func fill(b *testing.B, c *cluster, from *rpc.Network, size int) []model.Location {
	w := c.writerAt(from, time.Hour)
	payload := randomPayload(size)
	inFlight := make(chan *extent.Pending, 16<<20/size)
	go func() {
		defer close(inFlight)
		for range b.N {
			inFlight <- w.Append(payload)
		}
	}()
	var locs []model.Location
	for pending := range inFlight {
		at, err := pending.Wait(b.Context())
		require.NoError(b, err)
		locs = append(locs, at)
	}
	return locs
}

func BenchmarkAppend(b *testing.B) {
	for _, stores := range []int{1, 3} {
		for _, size := range []int{32 << 10, 512 << 10} {
			b.Run(fmt.Sprintf("stores=%d/KB=%d", stores, size>>10), func(b *testing.B) {
				c, from := realCluster(b, stores)
				defer testkit.MeasureBytes(b, size)()
				fill(b, c, from, size)
			})
		}
	}
}

func BenchmarkAppendOneAtATime(b *testing.B) {
	for _, stores := range []int{1, 3} {
		b.Run(fmt.Sprintf("stores=%d", stores), func(b *testing.B) {
			c, from := realCluster(b, stores)
			w, payload := c.writerAt(from, time.Hour), randomPayload(160<<10)
			for b.Loop() {
				_, err := w.Append(payload).Wait(b.Context())
				require.NoError(b, err)
			}
		})
	}
}

// BenchmarkAppendThroughAFault appends 160 KB every 5 ms, and times each from its
// scheduled moment. One of the three stores fails halfway.
func BenchmarkAppendThroughAFault(b *testing.B) {
	faults := maps.Clone(storeFaults)
	faults["none"] = func(testing.TB, *node) {}
	for _, name := range slices.Sorted(maps.Keys(faults)) {
		b.Run(name, func(b *testing.B) {
			const interval = 5 * time.Millisecond
			c, from := realCluster(b, 3)
			w, payload := c.writerAt(from, time.Hour), randomPayload(160<<10)
			c.write(w, 1)
			took := make([]time.Duration, b.N)
			var waits errgroup.Group
			start := time.Now()
			for i := range b.N {
				if i == b.N/2 {
					waits.Go(func() error { faults[name](b, c.nodes[2]); return nil })
				}
				due := start.Add(time.Duration(i) * interval)
				time.Sleep(time.Until(due))
				pending := w.Append(payload)
				waits.Go(func() error {
					_, err := pending.Wait(b.Context())
					took[i] = time.Since(due)
					return err
				})
			}
			require.NoError(b, waits.Wait())
			slices.Sort(took)
			for unit, rank := range map[string]int{"p50-ms": b.N / 2, "p99-ms": b.N * 99 / 100, "max-ms": b.N - 1} {
				b.ReportMetric(took[rank].Seconds()*1000, unit)
			}
		})
	}
}

// BenchmarkColdReplay makes two calls of 16 MB at a time, with nothing in the page cache.
func BenchmarkColdReplay(b *testing.B) {
	const size = 160 << 10
	for _, where := range []string{"local", "remote"} {
		b.Run(where, func(b *testing.B) {
			c, from := realCluster(b, 1)
			locs := fill(b, c, from, size)
			emptyPageCache(b, c.nodes[1].dir)
			if where == "remote" {
				from = c.net
			}
			reader := extent.NewReader(from, c.client)
			defer testkit.MeasureBytes(b, size)()
			var calls errgroup.Group
			calls.SetLimit(2)
			for len(locs) > 0 {
				n := 1
				for n < min(len(locs), 16<<20/size) && locs[n].Extent == locs[0].Extent {
					n++
				}
				part := locs[:n]
				calls.Go(func() error {
					_, err := reader.Read(b.Context(), []model.NodeID{1}, part, rpc.Bulk)
					return err
				})
				locs = locs[n:]
			}
			require.NoError(b, calls.Wait())
		})
	}
}

// BenchmarkRefill has an empty store fetch all that two others hold, with nothing in the page cache.
func BenchmarkRefill(b *testing.B) {
	const size = 1 << 20
	c, from := realCluster(b, 2)
	var records []record
	for _, at := range fill(b, c, from, size) {
		records = append(records, record{at: at})
	}
	c.seal(records)
	for id := range records[len(records)-1].at.Extent {
		c.awaitWhole(id+1, 1, 2)
	}
	emptyPageCache(b, c.nodes[1].dir)
	emptyPageCache(b, c.nodes[2].dir)
	empty := c.start(&node{id: 3, fs: vfs.Default, dir: filepath.Join(b.TempDir(), "extents")})
	for id := range records[len(records)-1].at.Extent {
		c.edit(id+1, func(e *model.Extent) { e.Stores = []model.NodeID{1, 2, 3} })
	}
	c.eventually(func() bool { return empty.Usage().Stored > 0 })
	defer testkit.MeasureBytes(b, size)()
	c.eventually(func() bool { return empty.Usage().Stored >= int64(b.N)*size })
}

func emptyPageCache(b *testing.B, dir string) {
	files, err := disk.Open(vfs.Default, dir, 0)
	require.NoError(b, err)
	for id, held := range files.Copies() {
		for offset := uint32(0); offset < held.Size; {
			records, err := files.Read(id, offset, extent.ReadSize, disk.Uncached)
			require.NoError(b, err)
			offset += uint32(len(records))
		}
	}
}
