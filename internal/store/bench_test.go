package store_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/extent"
	"driftwood.example/driftwood/internal/model"
	"driftwood.example/driftwood/internal/rpc"
	"driftwood.example/driftwood/internal/store/disk"
	"driftwood.example/driftwood/internal/testkit"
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

// BenchmarkColdReplay reads from another node, two calls of 16 MB at a time, with nothing in the page cache.
func BenchmarkColdReplay(b *testing.B) {
	const size = 160 << 10
	c, from := realCluster(b, 1)
	locs := fill(b, c, from, size)
	files, err := disk.Open(vfs.Default, c.nodes[1].dir, 0)
	require.NoError(b, err)
	for id, held := range files.Copies() {
		for offset := uint32(0); offset < held.Size; {
			records, err := files.Read(id, offset, extent.ReadSize, disk.Uncached)
			require.NoError(b, err)
			offset += uint32(len(records))
		}
	}
	reader := extent.NewReader(c.net, c.client)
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
}
