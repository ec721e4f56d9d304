package cache

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	keepInterval = 100 * time.Millisecond
	// Blocks are filed together once they fill a page, or have waited pageAge.
	pageBytes = 256 << 10
	pageAge   = 2 * time.Second
	// turnBytes is what erasing, and each form, may take of the disk before the next has its turn.
	turnBytes = 2 << 20
)

// Keep files what has been made, and erases what has been redacted, until ctx ends. It is
// never waited for: a block that leaves memory before its turn is just not kept.
func (c *Cache) Keep(ctx context.Context) {
	files, limiter := c.config.Files, rate.NewLimiter(c.config.DiskRate, 16*turnBytes)
	defer files.Close()
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		size, err := files.Fit(c.trimmed.Load())
		c.filed.Store(size)
		c.warn(err)
		heard := c.heard.Load()
		moved := c.erase(ctx, heard.Made)
		for form, pages := range c.unfiled() {
			for _, blocks := range pages {
				if !slices.ContainsFunc(blocks, heard.mayVoid) {
					n, err := files.Write(form, blocks, heard.Made)
					moved += n
					c.warn(err)
				}
			}
		}
		pause = limiter.ReserveN(time.Now(), min(moved, limiter.Burst())).Delay()
		if moved < turnBytes/2 {
			pause += wait.UntilTick(keepInterval)
		}
	}
}

func (c *Cache) warn(err error) {
	if err != nil {
		c.warnings.Do(func() {
			c.config.Log.Warn("renderings could not be kept on disk, and will be made again", "error", err)
		})
	}
}

// erase takes a turn at wiping what the first so many redactions touch, and returns the bytes that it moved.
func (c *Cache) erase(ctx context.Context, redactions uint64) (moved int) {
	for moved < turnBytes {
		// The leader may be away, and meanwhile the files must go on making room.
		asking, cancel := context.WithTimeout(ctx, time.Second)
		n, err := c.config.Files.Erase(redactions, func(b *block.Block) (bool, error) { return c.void(asking, b) })
		cancel()
		if n == 0 {
			if err == nil {
				c.erased.Store(redactions)
			}
			break
		}
		moved += n
	}
	return moved
}

// unfiled takes a turn's worth of each form's blocks that are due, as pages.
func (c *Cache) unfiled() map[render.Form][][]*block.Block {
	c.mu.Lock()
	defer c.mu.Unlock()
	due := map[render.Form][][]*block.Block{}
	for form, shelf := range c.shelves {
		var run []*entry
		size, taken := 0, 0
		cut := func() {
			if size >= pageBytes || len(run) > 0 && c.now.Sub(run[0].made) >= pageAge {
				blocks := make([]*block.Block, len(run))
				for i, e := range run {
					blocks[i], e.unfiled = e.block, false
				}
				due[form], taken = append(due[form], blocks), taken+size
			}
			run, size = run[:0], 0
		}
		for e := range shelf.Above(0) {
			if n := len(run); n > 0 && (size >= pageBytes || !e.unfiled || !e.continues(run[n-1])) {
				cut()
			}
			if taken >= turnBytes {
				break
			}
			if e.unfiled {
				run, size = append(run, e), size+len(e.block.Data)
			}
		}
		cut()
	}
	return due
}

func (e *entry) continues(before *entry) bool {
	return e.seqs.After == before.seqs.Last && e.block.Equal(before.block.Selection)
}
