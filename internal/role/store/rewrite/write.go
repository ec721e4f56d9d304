package rewrite

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	// maxFile is above what the frames of any segment take.
	maxFile = 256 << 20
	// sliceBytes of frames take about a millisecond.
	sliceBytes = 256 << 10
	// A try fails if a segment moves or is replaced meanwhile.
	carryTime, retryTime, carryTries = 15 * time.Second, time.Minute, 3
)

// uploader reports whether it has put a draft's file into the archive.
type uploader func(draft *model.Segment, file []byte) bool

// write makes a draft durable on this store, once its file has decoded to the very events that were read. It returns nil for one that was uploaded instead.
func (r *Rewriter) write(ctx context.Context, task *control.Task, upload uploader) (written *model.Segment, err error) {
	if task.Patch != nil {
		if written, done, err := r.patch(ctx, task, upload); done {
			return written, err
		}
	}
	began := time.Now()
	err = r.build(ctx, task, func(draft *model.Segment, file []byte, read *digest) error {
		if err := verify(ctx, func(visit func(segment.Event) error) error { return segment.Walk(file, visit) }, read); err != nil {
			r.misled.Store(true)
			return fmt.Errorf("the segment of seqs %d to %d: %w", draft.After+1, draft.Last, err)
		}
		index, _ := segment.ParseIndex(file) // verify has read it
		describe(draft, index)
		written = draft
		r.offer(task, file, time.Since(began))
		return r.Keep(draft.ID, file, task.Urgent)
	})
	return written, err
}

func describe(draft *model.Segment, index *segment.Index) {
	draft.Size, draft.IndexSize, draft.Guide = index.Size, index.Keys.Offset, index.Own
	if draft.Carried != nil {
		draft.Carried.Place = index.Carried
	}
}

// build makes a task's file in memory, which lasts while use runs.
func (r *Rewriter) build(ctx context.Context, task *control.Task, use func(draft *model.Segment, file []byte, read *digest) error) error {
	draft := *task.Write
	guide, covered := r.carry(ctx, task)
	if guide == nil && task.ForGuide {
		return control.ErrTaskOver
	}
	// On the heap a file would take two and a half times its size.
	buffer, err := r.room.Take(2 * maxFile)
	if err != nil {
		return fmt.Errorf("reserving memory for a segment: %w", err)
	}
	defer r.room.Leave(buffer)
	writer := segment.Writer{Buffer: buffer[:0], Trusting: !r.misled.Load()}
	var read digest
	if err := r.walk(ctx, task, &draft, &writer, &read); err != nil {
		return err
	}
	writer.Carried, draft.Carried = guide, covered
	var file []byte
	work.Do(work.Upkeep, func() { file = writer.Finish() })
	return use(&draft, file, &read)
}

// walk gives a writer a draft's events, and notes them in the draft and in read.
func (r *Rewriter) walk(ctx context.Context, task *control.Task, draft *model.Segment, writer *segment.Writer, read *digest) error {
	err := r.Source.Walk(ctx, draft, task.Skip, func(ev segment.Event) error {
		if draft.Events == 0 {
			draft.FirstMicros = ev.Wall
		}
		draft.Events, draft.LastMicros = draft.Events+1, ev.Wall
		writer.Add(ev)
		read.add(ev)
		return nil
	})
	if r.damage.lasts(draft, err, time.Now()) && task.SkipDamage {
		r.Log.Error("room runs out, so events that are damaged in every copy are given up", "seqs", draft.Lost)
	} else if err != nil {
		return fmt.Errorf("reading seqs %d to %d: %w", draft.After+1, draft.Last, err)
	}
	switch {
	case draft.Events == 0 && len(draft.Lost) == 0:
		return control.ErrTaskOver
	case draft.Events == 0:
		draft.FirstMicros, draft.LastMicros = draft.EndMicros-1, draft.EndMicros-1
	}
	if len(draft.Lost) > 0 {
		r.Log.Error("a segment is written without events that are lost", "seqs", draft.Lost)
	}
	return nil
}

func verify(ctx context.Context, walk func(visit func(segment.Event) error) error, read *digest) error {
	var decoded digest
	decoded.SetSeed(read.Seed())
	slot, sliced := work.Enter(work.Upkeep), 0
	err := walk(func(ev segment.Event) error {
		decoded.add(ev)
		if sliced += len(ev.Before) + len(ev.After); sliced >= sliceBytes {
			slot.Leave()
			slot, sliced = work.Enter(work.Upkeep), 0
		}
		return ctx.Err()
	})
	slot.Leave()
	if err == nil && decoded.Sum64() != read.Sum64() {
		err = errors.New("they decode to other events")
	}
	return err
}

// carry returns a draft's guide, if it is to have one, and what that covers. It does without rather than hold rewriting up: the leader has it made later.
func (r *Rewriter) carry(ctx context.Context, task *control.Task) (guide *segment.GuideDraft, _ *model.Carried) {
	if task.Write.Carried == nil {
		return nil, nil
	}
	patience := carryTime
	if task.ForGuide {
		patience = retryTime
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var covered model.Carried
	var err error
	for range carryTries {
		if guide, covered, err = r.Source.Carry(ctx, task.Write); err == nil {
			return guide, &covered
		}
	}
	if !task.ForGuide {
		r.Log.Info("filtered replays of some segments are slower until their joint index can be made", "seqs", task.Write.Carried.SeqRange, "problem", err)
	}
	return nil, new(*task.Write.Carried)
}

// digest sums all that a replay shows of a run of events.
type digest struct{ maphash.Hash }

func (d *digest) add(ev segment.Event) {
	var header [6 * 8]byte
	for i, n := range [...]int64{ev.Seq, int64(ev.Time), ev.Wall, int64(ev.ShardKey), int64(len(ev.Before)), int64(len(ev.After))} {
		binary.LittleEndian.PutUint64(header[8*i:], uint64(n))
	}
	for _, part := range [...][]byte{header[:], ev.Before, ev.After} {
		_, _ = d.Write(part) // it never fails
	}
}

func (r *Rewriter) search(ctx context.Context, task *control.Task) (map[model.ExtentID]bool, error) {
	var mu sync.Mutex
	matches := map[model.ExtentID]bool{}
	var searches errgroup.Group
	searches.SetLimit(bucket.Parallel)
	for _, s := range task.Search {
		searches.Go(func() error {
			match, err := r.Source.Mentions(ctx, &s, task.Stores[s.ID], task.Redactions)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				matches[s.ID] = match
			}
			return err
		})
	}
	// A segment that cannot be read is handed out again, and must not keep the others from being erased.
	if err := searches.Wait(); len(matches) == 0 {
		return nil, err
	}
	return matches, nil
}
