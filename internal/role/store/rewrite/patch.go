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

// patch is write for a draft that differs from the file it replaces in a few blocks. It reports false if a walk must do it, which alone finds what is lost.
func (r *Rewriter) patch(ctx context.Context, task *control.Task, upload uploader) (written *model.Segment, done bool, _ error) {
	old, draft := task.Patch, *task.Write
	p, err := r.findEdits(ctx, task, &draft)
	if err != nil {
		r.Log.Debug("a segment is written again from its events", "extent", old.ID, "cause", err)
		return nil, false, nil
	}
	describe(&draft, p.Index)
	draft.Events, draft.FirstMicros, draft.LastMicros = old.Events, old.FirstMicros, old.LastMicros
	file, err := memory.Reserve(int(p.Size))
	if err != nil {
		return nil, true, err
	}
	defer func() { _ = memory.Release(file) }() // it fails only for memory that was not reserved
	if err = r.readWhole(ctx, old, task.Stores[old.ID], file); err == nil {
		p.Apply(file)
		work.Do(work.Upkeep, func() { err = segment.Check(file) })
	}
	if err != nil {
		return nil, false, nil
	}
	if old.Archived && carriesNoMore(&draft, old) && upload(&draft, file) {
		return nil, true, nil
	}
	return &draft, true, r.Keep(draft.ID, file, task.Urgent)
}

// carriesNoMore reports whether a draft has no event that the old file lacks. An upload may arrive after its draft was given up, and a later erasure goes by the old file.
func carriesNoMore(draft, old *model.Segment) bool {
	return draft.Carried == nil || !draft.Carried.Place.Exists() || old.Carried != nil && old.Carried.Place.Exists() && old.Carried.Includes(draft.Carried.SeqRange)
}

// findEdits fails unless the file has just the events that its row says, and the edits decode to those that were read.
func (r *Rewriter) findEdits(ctx context.Context, task *control.Task, draft *model.Segment) (*segment.Patch, error) {
	old := task.Patch
	redactor, err := r.Source.Unerased(ctx, task.Redactions)
	if err != nil {
		return nil, err
	}
	var read digest
	p, err := segment.NewPatch(old.Size, func(span segment.Span) ([]byte, error) {
		return r.Source.ReadSegment(ctx, old, task.Stores[old.ID], span.Offset, span.Length)
	}, redactor, read.add, func() (guide *segment.GuideDraft) {
		guide, draft.Carried = r.carry(ctx, task)
		return guide
	}, func(step func()) { work.Do(work.Upkeep, step) })
	if err != nil {
		return nil, err
	}
	var events uint32
	for _, b := range p.Blocks {
		events += b.Count
	}
	if n := len(p.Blocks); n == 0 || events != old.Events || p.Blocks[0].First <= old.After || p.Blocks[n-1].Last != old.Last || p.Blocks[n-1].LastWall != old.LastMicros {
		return nil, errors.New("the file has other events than its row says")
	}
	return p, verify(ctx, p.Walk, &read)
}

func (r *Rewriter) readWhole(ctx context.Context, s *model.Segment, stores []model.NodeID, file []byte) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(patchReads)
	for offset := uint32(0); offset < s.Size; offset += patchReadBytes {
		reads.Go(func() error {
			data, err := r.Source.ReadSegment(ctx, s, stores, offset, min(patchReadBytes, s.Size-offset))
			copy(file[offset:], data)
			return err
		})
	}
	return reads.Wait()
}
