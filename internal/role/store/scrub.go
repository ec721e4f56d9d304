package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/store/disk"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	minScrubRate = 16 << 20 // bytes a second
	// scrubPass is the longest that a pass may take. A new copy waits for the next, and so is read within a day.
	scrubPass = 12 * time.Hour
	scrubStep = 1 << 20
	// scrubMinCharge accounts for the seek that even a tiny read costs.
	scrubMinCharge = 64 << 10
	// A store that is soon read through rests between passes, for ten times as long.
	scrubRestFactor = 10
	minScrubRest    = time.Second
	maxScrubRest    = 30 * time.Second
)

// scrub reads every whole copy from the disk, over and over. The disk notes any
// damage, and the next review acts on it.
func (s *Store) scrub(ctx context.Context) {
	limiter := rate.NewLimiter(minScrubRate, scrubStep)
	for rest := minScrubRest; ; {
		// Listing before the rest spares the newest extents, which edges read from the page cache.
		extents := slices.Clone(s.workQueue.newest().Scrub)
		if !wait.Sleep(ctx, rest) {
			return
		}
		limiter.SetLimit(scrubRate(extents))
		start := time.Now()
		// In a fixed order, a store that restarts often would never reach the last ones.
		rand.Shuffle(len(extents), func(i, j int) { extents[i], extents[j] = extents[j], extents[i] })
		for _, e := range extents {
			s.scrubCopy(ctx, e, limiter)
		}
		rest = min(max(scrubRestFactor*time.Since(start), minScrubRest), maxScrubRest)
	}
}

func scrubRate(extents []model.Extent) rate.Limit {
	var total int64
	for _, e := range extents {
		total += int64(e.Length) + scrubMinCharge
	}
	return rate.Limit(max(minScrubRate, float64(total)/scrubPass.Seconds()))
}

func (s *Store) scrubCopy(ctx context.Context, e model.Extent, limiter *rate.Limiter) {
	for offset := uint32(0); offset < e.Length && ctx.Err() == nil; {
		records, err := s.readUnlessHung(e.ID, offset, min(scrubStep, e.Length-offset), disk.Uncached)
		if err != nil || limiter.WaitN(ctx, min(max(len(records), scrubMinCharge), scrubStep)) != nil {
			return
		}
		s.metrics.scrubbed.Add(float64(len(records)))
		offset += uint32(len(records))
	}
}
