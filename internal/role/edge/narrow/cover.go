package narrow

import (
	"slices"
	"sort"

	"driftwood.example/driftwood/internal/cluster/model"
)

// stretch is a range of the log, and the part whose guide speaks for it.
type stretch struct {
	model.SeqRange
	part part
	wide bool
}

// guides chooses the fewest guides that cover a range, among those of some rows.
type guides struct {
	rows     rows
	carriers rows // in the order of what they carry
}

func guidesOf(listed rows) guides {
	return guides{listed, slices.DeleteFunc(slices.Clone(listed), func(r *row) bool { return !r.carries() })}
}

// after returns the carriers of guides that end above a seq.
func (g guides) after(seq model.Seq) rows {
	return g.carriers[sort.Search(len(g.carriers), func(i int) bool { return g.carriers[i].Carried.Last > seq }):]
}

// The next three return the longest stretch of their tier, or a lower one, that continues from a seq.

func (g guides) own(after model.Seq) stretch {
	r := g.rows.above(after)[0]
	return stretch{SeqRange: model.SeqRange{After: after, Last: r.Last}, part: part{row: r}}
}

func (g guides) carried(after model.Seq) stretch {
	if later := g.after(after); len(later) > 0 && later[0].Carried.After <= after {
		return stretch{SeqRange: model.SeqRange{After: after, Last: later[0].Carried.Last}, part: part{later[0], true}}
	}
	return g.own(after)
}

func (g guides) wide(slice model.KeySlice, after, last model.Seq) stretch {
	best, later := g.carried(after), g.after(after)
	for _, r := range later[:min(len(later), model.KeySlices)] {
		if c := r.Carried; c.Slice == slice && c.WideAfter <= after && min(c.Last, last) > best.Last {
			return stretch{model.SeqRange{After: after, Last: c.Last}, part{r, true}, true}
		}
	}
	return best
}

func cover(seqs model.SeqRange, next func(after model.Seq) stretch) (stretches []stretch) {
	for seqs.After < seqs.Last {
		s := next(seqs.After)
		s.Last = min(s.Last, seqs.Last)
		stretches, seqs.After = append(stretches, s), s.Last
	}
	return stretches
}

// lookup is a search of one table of a guide.
type lookup struct {
	part  part
	table table
}

type table uint8

const (
	accountsTable table = iota
	wideTable
	mentionsTable
)

// lookUpAccounts adds the keys that each table is to be asked for, in order. It copies none, since a redaction can name a million.
func (g guides) lookUpAccounts(seqs model.SeqRange, keys []uint32, lookups map[lookup][][]uint32) {
	for slice, own := range model.BySlice(keys) {
		for _, s := range cover(seqs, func(after model.Seq) stretch { return g.wide(slice, after, seqs.Last) }) {
			l := lookup{s.part, accountsTable}
			if s.wide {
				l.table = wideTable
			}
			lookups[l] = append(lookups[l], own)
		}
	}
}

// after is below every seq in the table.
func (l lookup) after() model.Seq {
	switch {
	case l.table == wideTable:
		return l.part.Carried.WideAfter
	case l.part.carried:
		return l.part.Carried.After
	}
	return l.part.After
}
