// Package sorted is a set that only grows, and may outgrow memory. Nothing of it outlasts the process.
//
// It is a few sorted runs, each several times as long as the next. The long ones lie in files without a name.
package sorted

import (
	"cmp"
	"slices"
)

// Each run is over spacing times as long as the next. More means fewer to search, and more merging.
const spacing = 8

// Item is ordered by its fields in turn. Searches are quickest if groups are hashes.
type Item struct{ Group, Key, Value uint64 }

// ItemBytes is what one takes, in memory or in a file. It takes that twice while its run is merged.
const ItemBytes = 24

func compare(a, b Item) int {
	if a.Group != b.Group {
		return cmp.Compare(a.Group, b.Group)
	}
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value))
}

// Set may have many Readers at once, but none while it is added to or closed.
type Set struct {
	// Dir is where runs of over RunBytes go. Without one, all stay in memory.
	Dir      string
	RunBytes int64

	runs []*run // the longest first
}

// Add keeps the slice. If it fails, the set is as it was.
func (s *Set) Add(items []Item) error {
	if len(items) == 0 {
		return nil
	}
	slices.SortFunc(items, compare)
	last, stay := &run{count: len(items), items: items}, len(s.runs)
	for ; stay > 0 && s.runs[stay-1].count <= spacing*last.count; stay-- {
		merged, err := s.merge(s.runs[stay-1], last)
		last.close()
		if err != nil {
			return err
		}
		last = merged
	}
	for _, r := range s.runs[stay:] {
		r.close()
	}
	s.runs = slices.Replace(s.runs, stay, len(s.runs), last.index())
	return nil
}

// OnDisk reports whether a Reader may have to wait for one.
func (s *Set) OnDisk() bool { return len(s.runs) > 0 && s.runs[0].file != nil }

// Close frees the files. Whatever needs one of them then fails.
func (s *Set) Close() {
	for _, r := range s.runs {
		r.close()
	}
}

func (s *Set) merge(a, b *run) (*run, error) {
	merged := &run{count: a.count + b.count}
	m := merger{cursor{run: a}, cursor{run: b}}
	if s.Dir == "" || int64(merged.count)*ItemBytes <= s.RunBytes {
		merged.items = make([]Item, merged.count)
		return merged, m.fill(merged.items)
	}
	err := merged.write(s.Dir, m.fill)
	if err != nil {
		merged.close()
	}
	return merged, err
}

type cursor struct {
	run   *run
	rest  []Item
	taken int // those of rest too
	chunk chunk
}

func (c *cursor) refill() (err error) {
	if len(c.rest) == 0 && c.taken < c.run.count {
		c.rest, err = c.chunk.load(c.run, c.taken/chunkItems)
		c.taken += len(c.rest)
	}
	return err
}

type merger struct{ a, b cursor }

// fill takes the next items of the two runs, which must have so many left.
func (m *merger) fill(items []Item) error {
	for i := range items {
		if len(m.a.rest) == 0 || len(m.b.rest) == 0 {
			if err := cmp.Or(m.a.refill(), m.b.refill()); err != nil {
				return err
			}
		}
		least := &m.a
		if len(m.a.rest) == 0 || len(m.b.rest) > 0 && compare(m.b.rest[0], m.a.rest[0]) < 0 {
			least = &m.b
		}
		items[i], least.rest = least.rest[0], least.rest[1:]
	}
	return nil
}
