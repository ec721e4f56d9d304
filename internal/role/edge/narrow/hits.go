package narrow

import (
	"context"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/system/work"
)

// A store is asked for at most maxScattered places at once, each of at most maxPages. A bucket sends what lies between them, up to readGap.
const maxScattered, maxPages = 128, 16 << 10

// hit is a mark that a round is looking for.
type hit struct {
	mark
	row   *row
	span  segment.Span // what is to be read next
	found bool
}

// fromSegments tries the cheaper ways first. Those are only guesses: a hit counts as found once its own event has come out of a sound page.
func (g gathering) fromSegments(hits []hit) error {
	if g.selection.Detail == model.WithoutProofs {
		for _, guess := range []func([]hit) error{g.byHints, g.byLocators} {
			if err := guess(hits); err != nil {
				return err
			} else if err := g.readSpans(hits, g.decodePages); err != nil {
				return err
			}
			hits = slices.DeleteFunc(hits, func(h hit) bool { return h.found || h.seq > g.events.last.Load() })
		}
	}
	return g.fromBlocks(hits)
}

func (gathering) byHints(hits []hit) error {
	for i := range hits {
		hits[i].span = hits[i].hint.Pages(&hits[i].row.Segment)
	}
	return nil
}

func (g gathering) byLocators(hits []hit) error {
	for i := range hits {
		hits[i].span = segment.EntryOf(&hits[i].row.Segment, hits[i].seq)
	}
	return g.readSpans(hits, func(same []hit, entry []byte) {
		for i := range same {
			same[i].span = segment.PagesAt(&same[i].row.Segment, entry)
		}
	})
}

func (g gathering) decodePages(same []hit, pages []byte) {
	_ = g.collect(func(visit func(segment.Event) error) error { // a fault only leaves hits to the next way
		return segment.DecodePages(pages, func(seq model.Seq) bool { return len(same) > 0 && same[0].seq == seq }, func(ev segment.Event) error {
			err := visit(ev)
			same[0].found, same = err == nil, same[1:]
			return err
		})
	})
}

// readSpans empties the hits' spans, and passes the bytes of each that it can read to use, with the hits that share it.
func (g gathering) readSpans(hits []hit, use func(same []hit, data []byte)) error {
	alike := runs(hits, func(run []hit, next *hit) bool { return next.row == run[0].row && next.span == run[0].span })
	alike = slices.DeleteFunc(alike, func(same []hit) bool { return same[0].span.Length == 0 })
	return inParallel(g.parallel(), runs(alike, func(run [][]hit, same *[]hit) bool {
		first, last, next := &run[0][0], &run[len(run)-1][0], &(*same)[0]
		if first.row.Archived {
			return next.row == first.row && isNear(first.span, last.span, next.span)
		}
		return next.row == first.row && len(run) < maxScattered && next.span.Length <= maxPages
	}), func(_ int, run [][]hit) error {
		r, spans, size := run[0][0].row, make([]segment.Span, len(run)), int64(0)
		for i, same := range run {
			spans[i], size = same[0].span, size+int64(same[0].span.Length)
			for j := range same {
				same[j].span = segment.Span{}
			}
		}
		if run[0][0].seq > g.events.last.Load() || size > maxScattered*maxPages {
			return nil
		}
		return g.inRoom(part{row: r}, size, func(ctx context.Context, from *source) error {
			parts, _ := from.ReadScattered(ctx, &r.Segment, r.Stores, spans) // the read of the block meets any fault
			work.Do(work.Replay, func() {
				for i, data := range parts {
					use(run[i], data)
				}
			})
			return ctx.Err()
		})
	})
}

func (g gathering) fromBlocks(hits []hit) error {
	type wantedBlock struct {
		segment.Block
		hits []hit
	}
	bySegment := runs(hits, func(run []hit, next *hit) bool { return next.row == run[0].row })
	blocks := make([][]wantedBlock, len(bySegment))
	err := inParallel(g.parallel(), bySegment, func(i int, hits []hit) error {
		r := hits[0].row
		return g.inRoom(part{row: r}, 0, func(ctx context.Context, from *source) error {
			index, err := from.Index(ctx, &r.Segment, r.Stores)
			for err == nil && len(hits) > 0 {
				b := index.Blocks[index.FindSeq(hits[0].seq)]
				count, _ := slices.BinarySearchFunc(hits, b.Last+1, hit.compare)
				blocks[i], hits = append(blocks[i], wantedBlock{b, hits[:count]}), hits[count:]
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return inParallel(g.parallel(), slices.Concat(blocks...), func(_ int, b wantedBlock) error {
		if b.First > g.events.last.Load() {
			return nil
		}
		spans := []segment.Span{b.Records}
		if g.selection.Detail == model.WithProofs {
			spans = append(spans, b.Proofs)
		}
		isHit := func(ev *segment.Event) bool {
			_, found := slices.BinarySearchFunc(b.hits, ev.Seq, hit.compare)
			return found
		}
		return g.read(part{row: b.hits[0].row}, func(data [][]byte) error {
			data = append(data, nil)
			return g.collect(func(visit func(segment.Event) error) error { return b.Decode(data[0], data[1], isHit, visit) })
		}, spans...)
	})
}
