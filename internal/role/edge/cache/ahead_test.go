package cache

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/kept"
	"driftwood.example/driftwood/internal/role/edge/render"
)

type roomyDisk struct{ vfs.FS }

func (roomyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

func TestLateReadersHaveSeveralBlocksCompressedAtOnce(t *testing.T) {
	const blocks, compressTime = 100, 10 * time.Millisecond
	for _, place := range []string{"memory", "files"} {
		for _, crowd := range []int{1, 20} {
			t.Run(fmt.Sprint(crowd, " from ", place), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c, _ := newCache(t)
					c.turns = semaphore.NewWeighted(4)
					c.config.Borrow = func(source *block.Block, _ render.Form) (*block.Block, uint32) {
						time.Sleep(compressTime)
						return new(*source), 0
					}
					stock(t, c, place, blocks)
					var readers sync.WaitGroup
					start := time.Now()
					for range crowd {
						readers.Go(func() {
							r := reader(t.Context(), c)
							for after := range model.Seq(blocks) {
								_, err := r.Get(render.Want{Form: render.Form{Compression: render.Deflate}, After: after, Wait: true}, blocks)
								assert.NoError(t, err)
							}
						})
					}
					readers.Wait()
					require.Less(t, time.Since(start), blocks*compressTime/2)
				})
			})
		}
	}
}

// stock gives a cache so many live blocks of one event, as the feed has left them.
func stock(t *testing.T, c *Cache, place string, blocks model.Seq) {
	c.config.Files = kept.New(kept.Config{FS: roomyDisk{vfs.Default}, Dir: t.TempDir(), MaxBytes: 1 << 30, MaxMemory: 1 << 20})
	t.Cleanup(c.config.Files.Close)
	_, err := c.config.Files.Fit(0)
	require.NoError(t, err)
	at := func(after model.Seq) *block.Block {
		f := block.NewFramer()
		f.Add(block.Event{Seq: after + 1}, ws.OpBinary, false, make([]byte, pageBytes/2))
		return f.Finish(block.Block{After: after, Last: after + 1, Seen: time.Now()})
	}
	for after := model.Seq(0); after < blocks; after += 2 {
		if place == "files" {
			_, err = c.config.Files.Write(render.Form{}, []*block.Block{at(after), at(after + 1)}, 0)
			require.NoError(t, err)
		} else {
			c.Append(at(after))
			c.Append(at(after + 1))
		}
	}
}

func TestACrowdThatIsBehindDoesNotWakeForEachBlockAsItIsMade(t *testing.T) {
	const crowd, blocks, compressTime = 500, 100, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c, _ := newCache(t)
		core := make(chan bool, 1)
		c.turns = semaphore.NewWeighted(1)
		c.config.Borrow = func(source *block.Block, _ render.Form) (*block.Block, uint32) {
			core <- true
			time.Sleep(compressTime)
			<-core
			return new(*source), 0
		}
		stock(t, c, "memory", blocks)
		time.Sleep(time.Second)
		var readers sync.WaitGroup
		var waits atomic.Int64
		start := time.Now()
		for range crowd {
			readers.Go(func() {
				r := reader(t.Context(), c)
				for after := range model.Seq(blocks) {
					asked := time.Now()
					_, err := r.Get(render.Want{Form: render.Form{Compression: render.Deflate}, After: after, Wait: true}, blocks)
					if assert.NoError(t, err); time.Since(asked) > 0 {
						waits.Add(1)
					}
				}
			})
		}
		readers.Wait()
		require.Less(t, int(waits.Load()), crowd*blocks/3)
		require.Less(t, time.Since(start), blocks*compressTime+maxTrail)
	})
}
