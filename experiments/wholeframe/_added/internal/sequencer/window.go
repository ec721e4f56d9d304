package sequencer

import (
	"context"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/model"
	"driftwood.example/driftwood/internal/sequencer/state"
	"driftwood.example/driftwood/internal/wait"
)

// window keeps uncommitted payloads below the amount at which raft drops a proposal.
var window = semaphore.NewWeighted(96 << 20)

func (o *office) proposeBatch(ctx context.Context, b *model.Batch, proposals chan<- proposal) error {
	size := int64(len(b.Payload))
	if err := window.Acquire(ctx, size); err != nil {
		return err
	}
	p := o.propose(&state.Command{Batch: b})
	go func() {
		_ = p.raft.Wait(o.ctx) // the session's stream reports it
		window.Release(size)
	}()
	wait.Send(ctx, proposals, p)
	return nil
}
