package index

import (
	"bytes"
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
)

// A block chooses its rows by their seqs alone, so a stretch may span no other row's. Lying side by side in a page does not
// show that: a merge puts a collection's rows of several files together, and the other collections have the seqs in between.

// adjacent is imported rows of one account, topic and page, with no other row among their seqs. One of another kind only keeps two apart.
type adjacent struct {
	entry
	of               Account
	page             int
	topic, lowestKey []byte
	bytes            int64
}

func (a *adjacent) takes(of Account, page int, topic []byte) bool {
	return a.kind == stretch && a.of == of && a.page == page && bytes.Equal(a.topic, topic)
}

func (a *adjacent) grow(rows, lastSeq, size int64, lowestKey, highestKey []byte) {
	if a.rows == 0 || bytes.Compare(lowestKey, a.lowestKey) < 0 {
		a.lowestKey = append(a.lowestKey[:0], lowestKey...)
	}
	if bytes.Compare(highestKey, a.highestKey) > 0 {
		a.highestKey = append(a.highestKey[:0], highestKey...)
	}
	a.rows, a.lastSeq, a.bytes = a.rows+rows, lastSeq, a.bytes+size
}

func (d *Draft) addToStretch(topic []byte, r *jetstream.Row) {
	if n := len(d.imported); n == 0 || !d.imported[n-1].takes(d.account, d.page, topic) || r.Seq != d.imported[n-1].lastSeq+1 {
		d.imported = append(d.imported, adjacent{entry: entry{seq: r.Seq, kind: stretch}, of: d.account, page: d.page, topic: slices.Clone(topic)})
	}
	d.imported[len(d.imported)-1].grow(1, r.Seq, int64(r.Size()), r.Rkey, r.Rkey)
}

// EndPage follows the last row of each, so that a stretch is one read.
func (d *Draft) EndPage() { d.page++ }

// putStretches joins those between which no row is left, as after a purge.
func (d *Draft) putStretches() {
	slices.SortFunc(d.imported, func(a, b adjacent) int { return cmp.Compare(a.seq, b.seq) })
	for rest := d.imported; len(rest) > 0; {
		s := &rest[0]
		for rest = rest[1:]; len(rest) > 0 && rest[0].kind == stretch && s.takes(rest[0].of, rest[0].page, rest[0].topic); rest = rest[1:] {
			s.grow(rest[0].rows, rest[0].lastSeq, rest[0].bytes, rest[0].lowestKey, rest[0].highestKey)
		}
		if s.kind == stretch {
			s.units = unitsOf(s.bytes)
			d.put(s.entry, s.of, s.topic, stretches, s.lowestKey)
		}
	}
	d.imported = nil
}
