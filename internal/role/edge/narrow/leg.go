package narrow

import (
	"cmp"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/postings"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	// A leg spans a segment for each legBytes of a round, up to maxLeg.
	legBytes, maxLeg = 512, 8192
	// lookAhead is how many segments after its own the carriers of a seq may lie.
	lookAhead = 1200
	// A leg asks up to maxCloser own guides where the carried ones do not say.
	maxCloser = 128
)

// leg says where the wanted events of a range are, for one round or several. It is never modified.
type leg struct {
	model.SeqRange
	// scan is set if the guides do not say.
	scan   bool
	rows   rows
	hits   []mark     // to be read from the segments' blocks
	copies []copyPage // in the order of their last seqs
}

// mark is an event that a guide has named.
type mark struct {
	seq  model.Seq
	hint segment.Hint
}

const markSize = 16

func (m mark) compare(seq model.Seq) int { return cmp.Compare(m.seq, seq) }

type copyPage struct {
	segment.Page
	part part
}

func (l *leg) from(after model.Seq) *leg {
	passed, _ := slices.BinarySearchFunc(l.hits, after+1, mark.compare)
	copied, _ := slices.BinarySearchFunc(l.copies, after+1, func(p copyPage, seq model.Seq) int { return cmp.Compare(p.Last, seq) })
	return &leg{SeqRange: model.SeqRange{After: after, Last: l.Last}, rows: l.rows.above(after), hits: l.hits[passed:], copies: l.copies[copied:]}
}

// plan reads the guides for the leg that continues from after. One that begins on the stores never waits for the bucket.
func (s search) plan(after model.Seq, inArchive, useCarried bool) (*leg, error) {
	span := int(min(1+s.size/legBytes, maxLeg))
	listed, err := s.catalog.list(s.ctx, after, span+lookAhead, s.redactions)
	if moved := slices.IndexFunc(listed, func(r *row) bool { return r.Archived }); moved >= 0 && !inArchive {
		listed = listed[:moved]
	}
	l := &leg{SeqRange: model.SeqRange{After: after, Last: after + 1}, rows: listed[:min(span, len(listed))]}
	if unguided := slices.IndexFunc(l.rows, func(r *row) bool { return !r.guided() }); unguided >= 0 {
		l.rows = l.rows[:unguided]
	}
	if l.scan = len(l.rows) == 0; l.scan {
		return l, err
	}
	l.Last = l.rows[len(l.rows)-1].Last
	guides, lookups := guidesOf(listed), map[lookup][][]uint32{}
	if !useCarried {
		guides.carriers = nil
	}
	if s.filter.DIDs() == 0 {
		if err := s.findTopics(l, guides, lookups); err != nil || l.scan {
			return l, err
		}
	}
	guides.lookUpAccounts(l.SeqRange, s.accounts(after), lookups)
	return l, s.lookUp(l, lookups)
}

// finding is what one guide says of the wanted topics.
type finding struct {
	stretch
	unguided bool
	copies   segment.Pages
	listed   []uint32
}

// findTopics ends the leg where the guides stop saying, or makes it a scan up to where they begin to.
func (s search) findTopics(l *leg, g guides, lookups map[lookup][][]uint32) error {
	found, err := s.ask(cover(l.SeqRange, g.carried))
	var closer []stretch
	found = slices.DeleteFunc(found, func(f finding) bool {
		if !f.unguided || !f.part.carried {
			return false
		}
		if len(closer) < maxCloser { // most of the rest would be read for nothing, if these do not say either
			closer = append(closer, cover(f.SeqRange, g.own)...)
		} else {
			l.Last = min(l.Last, f.After)
		}
		return true
	})
	if err != nil {
		return err
	}
	more, err := s.ask(closer)
	if err != nil {
		return err
	}
	found = slices.DeleteFunc(append(found, more...), func(f finding) bool { return f.After >= l.Last })
	slices.SortFunc(found, func(a, b finding) int { return cmp.Compare(a.After, b.After) })
	l.scan = found[0].unguided
	for _, f := range found {
		if f.unguided != l.scan {
			break
		}
		l.Last = f.Last
		for _, page := range f.copies {
			l.copies = append(l.copies, copyPage{page, f.part})
		}
		if subjects := s.filter.Subjects().Keys(); len(subjects)+len(f.listed) > 0 {
			lookups[lookup{f.part, mentionsTable}] = [][]uint32{subjects, f.listed}
		}
	}
	slices.SortFunc(l.copies, func(a, b copyPage) int { return cmp.Compare(a.Last, b.Last) })
	return nil
}

func (s search) ask(stretches []stretch) ([]finding, error) {
	parts := make([]part, len(stretches))
	for i, at := range stretches {
		parts[i] = at.part
	}
	heads, err := s.heads(parts)
	if err != nil {
		return nil, err
	}
	found := make([]finding, len(stretches))
	slot := work.Enter(work.Replay)
	defer func() { slot.Leave() }()
	for i, at := range stretches {
		f := finding{stretch: at}
		for _, t := range heads[i].Topics {
			if !s.wantsTopic(t.Name) {
				continue
			}
			f.unguided, f.copies = f.unguided || t.Unguided, append(f.copies, t.Copies.From(at.After+1)...)
			if t.Listed {
				f.listed = append(f.listed, model.ShardKey(t.Name))
			}
		}
		found[i], slot = f, slot.Renew()
	}
	return found, nil
}

// lookUp gives the leg its hits, and ends it sooner if they are too many.
func (s search) lookUp(l *leg, lookups map[lookup][][]uint32) error {
	keysOf := func(at lookup) []uint32 {
		if len(lookups[at]) == 1 {
			return lookups[at][0]
		}
		keys := slices.Concat(lookups[at]...)
		slices.Sort(keys)
		return keys
	}
	tables := slices.SortedFunc(maps.Keys(lookups), func(a, b lookup) int {
		return cmp.Or(cmp.Compare(a.after(), b.after()), cmp.Compare(a.part.Last, b.part.Last), cmp.Compare(a.table, b.table))
	})
	parts := make([]part, len(tables))
	for i, at := range tables {
		parts[i] = at.part
	}
	heads, err := s.heads(parts)
	if err != nil {
		return err
	}
	hits := newEarliest(l.Last, s.size/2, func(m mark) (model.Seq, int64) { return m.seq, markSize })
	var errands []errand
	slot, after := work.Enter(work.Replay), l.After
	for i, at := range tables {
		g := heads[i]
		for _, pages := range [...]postings.Table{accountsTable: g.Accounts, wideTable: g.Wide, mentionsTable: g.Mentions}[at.table].Find(keysOf(at)) {
			errands = append(errands, errand{part: at.part, span: segment.SpanOf(pages), after: at.after(), use: func(data, _ []byte) error {
				var marks []mark
				defer func() { hits.add(marks) }()
				return pages.Search(data, keysOf(at), func(p postings.Posting) {
					if p.At > after {
						marks = append(marks, mark{p.At, segment.Hint(p.Note)})
					}
				})
			}})
		}
		slot = slot.Renew()
	}
	slot.Leave()
	if err := s.run(errands, &hits.last); err != nil {
		return err
	}
	l.hits, l.Last = hits.trim()
	l.hits = slices.Clone(l.hits)
	return nil
}
