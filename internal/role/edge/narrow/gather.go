package narrow

import (
	"cmp"
	"context"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
)

const (
	// A hit counts for so many bytes of a round, and a byte of copies for copyCost. Proofs can only be read by the block.
	hitCost, provedHitCost, copyCost = 1 << 10, 32 << 10, 4
	// One read passes over up to readGap that is not wanted, since another request would cost more, and ends at maxRead.
	readGap, maxRead = 32 << 10, 256 << 10
	// eventSize is what an event takes besides its frame, here and as a message.
	eventSize = 256
)

// gather reads the events with which a leg begins, with their redactions made, and says up to where they are all.
func (s search) gather(l *leg) (_ []*segment.Event, last model.Seq, err error) {
	last = s.reach(l)
	g := gathering{search: s, after: l.After, events: newEarliest(last, 2*s.size, func(ev *segment.Event) (model.Seq, int64) {
		return ev.Seq, int64(eventSize + len(ev.Before) + len(ev.After))
	})}
	count, _ := slices.BinarySearch(l.hits, last+1)
	g.hits = l.hits[:count]
	var hit rows
	for _, seq := range g.hits {
		if len(hit) == 0 || hit[len(hit)-1].Last < seq {
			hit = append(hit, l.rows.above(seq - 1)[0])
		}
	}
	if s.selection.Detail == model.WithProofs {
		err = g.fromBlocks(hit)
	} else {
		err = g.fromPages(hit, l.copies)
	}
	events, last := g.events.trim()
	return events, last, err
}

// reach guesses where a round's bytes run out.
func (s search) reach(l *leg) (last model.Seq) {
	perHit := int64(hitCost)
	if s.selection.Detail == model.WithProofs {
		perHit = provedHitCost
	}
	for hits, copies, room := l.hits, l.copies, s.size; room > 0; {
		switch {
		case len(hits) == 0 && len(copies) == 0:
			return l.Last
		case len(copies) == 0 || len(hits) > 0 && hits[0] < copies[0].Last:
			last, room, hits = hits[0], room-perHit, hits[1:]
		default:
			last, room, copies = copies[0].Last, room-copyCost*int64(copies[0].Length), copies[1:]
		}
	}
	return min(last, l.Last)
}

type gathering struct {
	search
	after  model.Seq
	hits   []model.Seq
	events *earliest[*segment.Event]
}

func (g gathering) hitsIn(r *row) []model.Seq {
	from, _ := slices.BinarySearch(g.hits, r.After+1)
	to, _ := slices.BinarySearch(g.hits, r.Last+1)
	return g.hits[from:to]
}

func (g gathering) isHit(seq model.Seq) bool {
	_, found := slices.BinarySearch(g.hits, seq)
	return found
}

// wantedPage is a page of copies, whose events are all wanted, or else one with hits.
type wantedPage struct {
	copyPage
	whole bool
}

func (g gathering) fromPages(hit rows, copies []copyPage) error {
	pages := make([][]wantedPage, len(hit)+1)
	err := inParallel(hit, func(i int, r *row) error {
		guide, err := g.guide(part{row: r})
		if err != nil {
			return err
		}
		for _, seq := range g.hitsIn(r) {
			rest := guide.Records.From(seq)
			if len(rest) == 0 {
				return segment.ErrCorrupt
			} else if n := len(pages[i]); n == 0 || pages[i][n-1].Page != rest[0] {
				pages[i] = append(pages[i], wantedPage{copyPage: copyPage{rest[0], part{row: r}}})
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, page := range copies {
		if page.After < g.events.last.Load() {
			pages[len(hit)] = append(pages[len(hit)], wantedPage{page, true})
		}
	}
	return inParallel(nearby(slices.Concat(pages...)), g.readPages)
}

// nearby groups the pages that are worth one read.
func nearby(pages []wantedPage) (groups [][]wantedPage) {
	slices.SortFunc(pages, func(a, b wantedPage) int {
		return cmp.Or(cmp.Compare(a.part.Last, b.part.Last), cmp.Compare(a.Offset, b.Offset))
	})
	for len(pages) > 0 {
		n := 1
		for n < len(pages) && pages[n].part == pages[0].part && pages[n].Offset <= pages[n-1].End()+readGap && pages[n].End()-pages[0].Offset <= maxRead {
			n++
		}
		groups, pages = append(groups, pages[:n]), pages[n:]
	}
	return groups
}

func (g gathering) readPages(_ int, pages []wantedPage) error {
	due := func(p wantedPage) bool { return p.After < g.events.last.Load() }
	if !slices.ContainsFunc(pages, due) {
		return nil
	}
	start := pages[0].Offset
	return g.read(pages[0].part, func(data [][]byte) (err error) {
		for _, p := range pages {
			wanted := func(seq model.Seq) bool {
				return seq > g.after && seq <= g.events.last.Load() && (p.whole || g.isHit(seq))
			}
			if err == nil && due(p) {
				err = g.collect(func(visit func(segment.Event) error) error {
					return segment.DecodePages(p.In(data[0], start), wanted, visit)
				})
			}
		}
		return err
	}, segment.Span{Offset: start, Length: pages[len(pages)-1].End() - start})
}

func (g gathering) fromBlocks(hit rows) error {
	type wantedBlock struct {
		segment.Block
		row *row
	}
	blocks := make([][]wantedBlock, len(hit))
	err := inParallel(hit, func(i int, r *row) error {
		return g.inRoom(part{row: r}, 0, func(ctx context.Context, from *source) error {
			index, err := from.Index(ctx, &r.Segment, r.Stores)
			if err != nil {
				return err
			}
			for _, seq := range g.hitsIn(r) {
				blocks[i] = append(blocks[i], wantedBlock{index.Blocks[index.FindSeq(seq)], r})
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	return inParallel(slices.Compact(slices.Concat(blocks...)), func(_ int, b wantedBlock) error {
		if b.First > g.events.last.Load() {
			return nil
		}
		return g.read(part{row: b.row}, func(data [][]byte) error {
			return g.collect(func(visit func(segment.Event) error) error {
				return b.Decode(data[0], data[1], func(ev *segment.Event) bool { return g.isHit(ev.Seq) }, visit)
			})
		}, b.Records, b.Proofs)
	})
}

func (g gathering) collect(decode func(visit func(segment.Event) error) error) error {
	var events []*segment.Event
	defer func() { g.events.add(events) }()
	return decode(g.redacted.Before(func(ev segment.Event) error {
		if g.selection.Cover.Has(ev.ShardKey) {
			frame := slices.Concat(ev.Before, ev.After)
			ev.Before, ev.After = frame[:len(ev.Before)], frame[len(ev.Before):]
			events = append(events, &ev)
		}
		return nil
	}))
}
