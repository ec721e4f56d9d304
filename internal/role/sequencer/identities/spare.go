package identities

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
)

// SpareLookup answers control.SpareLookup. Only the leader looks accounts up, so its budget is the cluster's.
func (ids *Leader) SpareLookup(ctx context.Context, lookup *control.Spare) (*control.None, error) {
	if err := ids.Directory.AwaitSpareLookup(ctx); err != nil {
		return nil, err
	}
	if lookup.Own {
		ids.Directory.ChargeLookup()
	}
	return &control.None{}, nil
}

// lookUpSpare returns a task that looks up so many of a line's accounts at once. One that fails joins the line again when it is next needed.
func (ids *Leader) lookUpSpare(line *secondLooks, together int) leading.Task {
	return func() error {
		var lookups sync.WaitGroup
		for _, did := range line.take(together, time.Now()) {
			if ids.Directory.AwaitSpareLookup(ids.Ctx) != nil {
				break
			}
			lookups.Go(func() { _, _ = ids.Lookup(ids.Ctx, &did) })
		}
		lookups.Wait()
		return nil
	}
}
