package narrow

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
)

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
		unseen := same
		isNext := func(seq model.Seq) bool {
			if len(unseen) == 0 || unseen[0].seq != seq {
				return false
			}
			unseen = unseen[1:]
			return true
		}
		return segment.DecodePages(pages, isNext, func(ev segment.Event) error {
			err := visit(ev)
			same[0].found, same = err == nil, same[1:]
			return err
		})
	})
}

// readSpans empties the hits' spans, and passes the bytes of each that it can read to use, with the hits that share it.
func (g gathering) readSpans(hits []hit, use func(same []hit, data []byte)) error {
	var errands []errand
	for _, same := range runs(hits, func(run []hit, next *hit) bool { return next.row == run[0].row && next.span == run[0].span }) {
		if first := same[0]; first.span.Length > 0 && first.span.Length <= maxScattered*maxPages {
			errands = append(errands, errand{part: part{row: first.row}, span: first.span, guess: true, after: first.seq - 1, use: func(data, _ []byte) error {
				use(same, data)
				return nil
			}})
		}
		for i := range same {
			same[i].span = segment.Span{}
		}
	}
	return g.run(errands, &g.events.last)
}

func (g gathering) fromBlocks(hits []hit) error {
	bySegment := runs(hits, func(run []hit, next *hit) bool { return next.row == run[0].row })
	errands := make([][]errand, len(bySegment))
	err := inParallel(indexReads, bySegment, func(i int, hits []hit) error {
		index, err := g.index(hits[0].row)
		for err == nil && len(hits) > 0 {
			b := index.Blocks[index.FindSeq(hits[0].seq)]
			count, _ := slices.BinarySearchFunc(hits, b.Last+1, hit.compare)
			errands[i], hits = append(errands[i], g.blockErrand(b, hits[:count])), hits[count:]
		}
		return err
	})
	if err != nil {
		return err
	}
	return g.run(slices.Concat(errands...), &g.events.last)
}

func (g gathering) blockErrand(b segment.Block, hits []hit) errand {
	isHit := func(ev *segment.Event) bool {
		_, found := slices.BinarySearchFunc(hits, ev.Seq, hit.compare)
		return found
	}
	e := errand{part: part{row: hits[0].row}, span: b.Records, after: b.First - 1, use: func(records, proofs []byte) error {
		return g.collect(func(visit func(segment.Event) error) error { return b.Decode(records, proofs, isHit, visit) })
	}}
	if g.selection.Detail == model.WithProofs {
		e.proofs = b.Proofs
	}
	return e
}
