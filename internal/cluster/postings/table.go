// Package postings is an immutable table from keys to numbers, for a file that is read by ranges.
// A key is found by one read of a page. It does no I/O, and does not say what keys or numbers mean.
package postings

import (
	"cmp"
	"sort"

	"driftwood.example/driftwood/internal/cluster/codec"
)

// Posting says that a key occurs at a number, such as a seq.
type Posting struct {
	Key  uint32
	Note uint32 // kept only by a table that has Notes
	At   int64
}

// Compare is the order of a table.
func Compare(a, b Posting) int {
	if a.Key != b.Key {
		return cmp.Compare(a.Key, b.Key)
	}
	return cmp.Compare(a.At, b.At)
}

// Table lists adjacent pages of a file. Any slice of one is a table too.
type Table []Page

// Page has the postings from some of those of its First key, up to some of the next page's.
type Page struct{ First, Offset, Length uint32 }

// Pack packs a table that begins at an offset of its file, and moves the offset past it.
func (t *Table) Pack(p *codec.Packer, offset *uint32) {
	codec.Length(p, t)
	var previous uint32
	for i := range *t {
		page := &(*t)[i]
		step := page.First - previous
		codec.Number(p, &step)
		codec.Number(p, &page.Length)
		page.First, page.Offset = previous+step, *offset
		previous, *offset = page.First, *offset+page.Length
	}
}

// Range is where the table lies in its file.
func (t Table) Range() (offset, length uint32) {
	if len(t) == 0 {
		return 0, 0
	}
	last := t[len(t)-1]
	return t[0].Offset, last.Offset + last.Length - t[0].Offset
}

// A read passes over up to gapPages that are not wanted, since another request would cost more, and ends at readPages.
const gapPages, readPages = 8, 64

// Find returns the parts of the table that may hold keys, which are sorted. Each is worth one read.
func (t Table) Find(keys []uint32) (parts []Table) {
	start, end := 0, 0
	for _, key := range keys {
		from := max(sort.Search(len(t), func(i int) bool { return t[i].First >= key })-1, end)
		for i := from; i < len(t) && t[i].First <= key; i++ {
			if len(parts) == 0 || i-end > gapPages || i-start >= readPages {
				parts, start = append(parts, nil), i
			}
			parts[len(parts)-1], end = t[start:i+1], i+1
		}
	}
	return parts
}

// Between returns the part of the table that may hold the keys from first to last.
func (t Table) Between(first, last uint32) Table {
	t = t[:sort.Search(len(t), func(i int) bool { return t[i].First > last })]
	return t[max(sort.Search(len(t), func(i int) bool { return t[i].First >= first })-1, 0):]
}
