package assemble

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/outside/bucket"
)

// cachedIndexes take about 4 KB each.
const cachedIndexes = 512

var errNoArchive = errors.New("it is in the archive, and this node was started without --archive")

// ReadSegment returns a range of a segment's file, from wherever that is.
func (a *Assembler) ReadSegment(ctx context.Context, s *model.Segment, stores []model.NodeID, offset, length uint32) (data []byte, err error) {
	switch {
	case !s.Archived:
		data, err = a.stores.ReadPaged(ctx, stores, s.ID, offset, length)
		if err != nil && a.archive != nil { // it may have moved there since, also unknown to a restored state
			moved, absent := a.archive.Read(ctx, s, offset, length)
			if absent == nil {
				return moved, nil
			} else if errors.Is(err, extent.ErrGone) && !errors.Is(absent, bucket.ErrNotFound) {
				err = absent
			}
		}
	case a.archive != nil:
		if data, err = a.archive.Read(ctx, s, offset, length); errors.Is(err, bucket.ErrNotFound) {
			err = fmt.Errorf("%w: %w", extent.ErrGone, err)
		}
	default:
		err = errNoArchive
	}
	return data, inSegment(s, err)
}

// ReadScattered returns spans of a segment that is on the stores, in one request. They may come damaged.
func (a *Assembler) ReadScattered(ctx context.Context, id model.ExtentID, stores []model.NodeID, spans []segment.Span) (parts [][]byte, err error) {
	ranges, size := make([][2]uint32, len(spans)), 0
	for i, span := range spans {
		ranges[i], size = [2]uint32{span.Offset, span.Length}, size+int(span.Length)
	}
	data, err := a.stores.ReadUnchecked(ctx, stores, id, ranges)
	if err != nil || len(data) != size {
		return nil, cmp.Or(err, segment.ErrCorrupt)
	}
	for _, span := range spans {
		parts, data = append(parts, data[:span.Length]), data[span.Length:]
	}
	return parts, nil
}

func inSegment(s *model.Segment, err error) error {
	if err == nil || model.IsKeptObject(s.Last) {
		return err
	}
	if errors.Is(err, segment.ErrCorrupt) { // no other copy would differ
		err = fmt.Errorf("%w: %w", extent.ErrGone, err)
	}
	return fmt.Errorf("segment %d, of seqs %d to %d: %w", s.ID, s.After+1, s.Last, err)
}

// Index returns the index of a segment's blocks.
func (a *Assembler) Index(ctx context.Context, s *model.Segment, stores []model.NodeID) (*segment.Index, error) {
	if index, cached := a.indexes.Get(s.ID); cached {
		return index, nil
	}
	index, _, err := a.readIndex(ctx, s, stores, s.IndexSize)
	return index, err
}

// readIndex caches the index, and also returns the first length bytes of the file.
func (a *Assembler) readIndex(ctx context.Context, s *model.Segment, stores []model.NodeID, length uint32) (*segment.Index, []byte, error) {
	start, err := a.ReadSegment(ctx, s, stores, 0, length)
	if err != nil {
		return nil, nil, err
	}
	index, err := segment.ParseIndex(start)
	if err == nil && (index.Size != s.Size || !endsAsStated(index, s)) {
		err = fmt.Errorf("%w: another is in its place", segment.ErrCorrupt)
	} else if err == nil {
		a.indexes.Add(s.ID, index)
	}
	return index, start, inSegment(s, err)
}

// fetchBlock reads the proofs only if they are wanted.
func (a *Assembler) fetchBlock(ctx context.Context, plan Plan, selection model.Selection) (events, error) {
	var records, proofs []byte
	reads, reading := errgroup.WithContext(ctx)
	read := func(into *[]byte, span segment.Span) {
		reads.Go(func() (err error) {
			*into, err = a.ReadSegment(reading, plan.Segment, plan.Stores[plan.Segment.ID], span.Offset, span.Length)
			return err
		})
	}
	read(&records, plan.Block.Records)
	if selection.Detail == model.WithProofs {
		read(&proofs, plan.Block.Proofs)
	}
	inCover := func(ev *segment.Event) bool { return selection.Cover.Has(ev.ShardKey) }
	return func(visit func(segment.Event) error) error {
		return inSegment(plan.Segment, plan.Block.Decode(records, proofs, inCover, func(ev segment.Event) error {
			switch {
			case ev.Seq < plan.Block.First || ev.Seq > plan.Block.Last:
				return segment.ErrCorrupt
			case ev.Seq <= plan.After || ev.Seq > plan.Last:
				return nil
			}
			return visit(ev)
		}))
	}, reads.Wait()
}

// Mentions reports whether a segment may hold events that are redacted and not yet erased. It reads only the shard keys, its own and those that it carries.
func (a *Assembler) Mentions(ctx context.Context, s *model.Segment, stores []model.NodeID, redactions model.Redactions) (bool, error) {
	redacted, err := a.redactions.load(ctx, a.Control, redactions)
	if err != nil || redacted == nil {
		return false, err
	}
	index, blocks, err := a.matching(ctx, s, stores, redacted.hasKey)
	match := len(blocks) > 0
	if err == nil && !match && index.Carried.Exists() {
		match, err = segment.Lists(index.Carried, redacted.hasKey, a.spans(ctx, s, stores))
		err = inSegment(s, err)
	}
	if errors.Is(err, extent.ErrGone) { // writing it again shows what is lost
		return true, nil
	}
	return match, err
}

// matching returns the blocks that hold an event whose shard key is wanted.
func (a *Assembler) matching(ctx context.Context, s *model.Segment, stores []model.NodeID, wanted func(uint32) bool) (*segment.Index, []int, error) {
	const keySize = 4 // as is the checksum that follows them
	index, start, err := a.readIndex(ctx, s, stores, s.IndexSize+keySize*(s.Events+1))
	if err != nil {
		return nil, nil, err
	}
	blocks, err := index.Matching(start[index.Keys.Offset:], wanted)
	return index, blocks, inSegment(s, err)
}

// endsAsStated allows for given-up events at the end, which an orphan's row does not list.
func endsAsStated(index *segment.Index, s *model.Segment) bool {
	last := len(index.Blocks) - 1
	return len(s.Lost) > 0 || index.FindSeq(s.Last) <= last && index.FindSeq(max(s.Last, s.FileLast)) >= last
}
