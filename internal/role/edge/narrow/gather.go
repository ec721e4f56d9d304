package narrow

import (
	"bytes"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
)

const (
	// A hit counts for so many bytes of a round, and a byte of copies for copyCost. Proofs can only be read by the block.
	hitCost, provedHitCost, copyCost = 1 << 10, 32 << 10, 4
	// eventSize is what an event takes besides its frame, here and as a message.
	eventSize = 256
)

// gather reads the events with which a leg begins, with their redactions made, and says up to where they are all.
func (s search) gather(l *leg) (_ []*segment.Event, last model.Seq, err error) {
	last = s.reach(l)
	g := gathering{search: s, after: l.After, events: newEarliest(last, 2*s.size, func(ev *segment.Event) (model.Seq, int64) {
		return ev.Seq, int64(eventSize + len(ev.Before) + len(ev.After))
	})}
	count, _ := slices.BinarySearchFunc(l.hits, last+1, mark.compare)
	hits, rest := make([]hit, count), l.rows
	for i, m := range l.hits[:count] {
		if rest[0].Last < m.seq {
			rest = rest.above(m.seq - 1)
		}
		hits[i] = hit{mark: m, row: rest[0]}
	}
	var reads errgroup.Group
	reads.Go(func() error { return g.fromCopies(l.copies) })
	reads.Go(func() error { return g.fromSegments(hits) })
	if err = reads.Wait(); err != nil {
		return nil, 0, err
	}
	events, last := g.events.trim()
	return events, last, nil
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
		case len(copies) == 0 || len(hits) > 0 && hits[0].seq < copies[0].Last:
			last, room, hits = hits[0].seq, room-perHit, hits[1:]
		default:
			last, room, copies = copies[0].Last, room-copyCost*int64(copies[0].Length), copies[1:]
		}
	}
	return min(last, l.Last)
}

type gathering struct {
	search
	after  model.Seq
	events *earliest[*segment.Event]
}

// runs cuts a list wherever the next item does not join those before it.
func runs[T any](list []T, joins func(run []T, next *T) bool) (all [][]T) {
	for len(list) > 0 {
		n := 1
		for n < len(list) && joins(list[:n], &list[n]) {
			n++
		}
		all, list = append(all, list[:n]), list[n:]
	}
	return all
}

func (g gathering) fromCopies(copies []copyPage) error {
	wanted := func(seq model.Seq) bool { return seq > g.after && seq <= g.events.last.Load() }
	use := func(pages, _ []byte) error {
		return g.collect(func(visit func(segment.Event) error) error { return segment.DecodePages(pages, wanted, visit) })
	}
	var errands []errand
	for _, page := range copies {
		if page.After < g.events.last.Load() {
			errands = append(errands, errand{part: page.part, span: page.Span, after: page.After, use: use})
		}
	}
	return g.run(errands, &g.events.last)
}

// tray is where a page's events wait until their size is known, so that they take two allocations in all.
type tray struct {
	events []segment.Event
	frames []byte
}

var trays = sync.Pool{New: func() any { return new(tray) }}

func (g gathering) collect(decode func(visit func(segment.Event) error) error) error {
	h := trays.Get().(*tray)
	defer trays.Put(h)
	h.events, h.frames = h.events[:0], h.frames[:0]
	err := decode(g.redacted.Before(func(ev segment.Event) error {
		if g.selection.Cover.Has(ev.ShardKey) {
			h.events, h.frames = append(h.events, ev), append(append(h.frames, ev.Before...), ev.After...)
		}
		return nil
	}))
	events, frames := slices.Clone(h.events), bytes.Clone(h.frames)
	kept := make([]*segment.Event, len(events))
	for i := range events {
		ev := &events[i]
		slot, end := len(ev.Before), len(ev.Before)+len(ev.After)
		ev.Before, ev.After, frames = frames[:slot:slot], frames[slot:end:end], frames[end:]
		kept[i] = ev
	}
	g.events.add(kept)
	return err
}
