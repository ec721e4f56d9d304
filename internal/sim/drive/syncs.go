package drive

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
)

// fetchSyncLines reads what the checker still needs of the records feed. A #sync that cannot be read counts as having no ops.
func (r *run) fetchSyncLines(ctx context.Context, in *check.Input) {
	const atOnce = 8
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(atOnce)
	seqs, edges := check.UnwitnessedSyncs(*in), r.survivingEdges(ctx)
	in.SyncLines = map[int64][]frame.Line{}
	for _, seq := range seqs {
		group.Go(func() error {
			lines, err := consumer.LinesOfSync(ctx, edges, seq)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				in.SyncLines[seq] = lines
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		r.say("%d #sync events could not be read on the records feed, so add a consumer of it if they have expired: %v", len(seqs)-len(in.SyncLines), err)
	}
}
