package rewrite

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/work"
)

const patchReads, patchReadBytes = 8, 1 << 20

// patch gives a writer the events of the file that a draft replaces. Read has those of the blocks that were made anew.
func (r *Rewriter) patch(ctx context.Context, task *control.Task, draft *model.Segment, writer *segment.Writer, read *digest) error {
	old := task.Patch
	redactor, err := r.Source.Unerased(ctx, task.Redactions)
	if err != nil {
		return err
	}
	file, err := memory.Reserve(int(old.Size))
	if err != nil {
		return err
	}
	defer func() { _ = memory.Release(file) }() // it fails only for memory that was not reserved
	if err := r.readWhole(ctx, old, task.Stores[old.ID], file); err != nil {
		return err
	}
	draft.Events, draft.FirstMicros, draft.LastMicros, read.only = old.Events, old.FirstMicros, old.LastMicros, redactor.MayCover
	slot := work.Enter(work.Upkeep)
	defer func() { slot.Leave() }()
	return writer.Patch(file, redactor, read.add, func() { slot = slot.Renew() })
}

// readWhole fails unless the file has just the events that its row says.
func (r *Rewriter) readWhole(ctx context.Context, s *model.Segment, stores []model.NodeID, file []byte) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(patchReads)
	for offset := uint32(0); offset < s.Size && ctx.Err() == nil; offset += patchReadBytes {
		reads.Go(func() error {
			data, err := r.Source.ReadSegment(ctx, s, stores, offset, min(patchReadBytes, s.Size-offset))
			copy(file[offset:], data)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	index, err := segment.ParseIndex(file)
	if err != nil {
		return err
	}
	var events uint32
	for _, b := range index.Blocks {
		events += b.Count
	}
	if n := len(index.Blocks); n == 0 || events != s.Events || index.Blocks[0].First <= s.After || index.Blocks[n-1].Last != s.Last || index.Blocks[n-1].LastWall != s.LastMicros {
		return errors.New("the file has other events than its row says")
	}
	return nil
}
