package sorted

import (
	"sort"
)

// Reader searches one group at a time. It is not safe for concurrent use.
type Reader struct {
	set    *Set
	held   [][]Item // the group's items in each run in memory
	filed  []*run   // the other runs that have any
	chunks *[16]chunk
	err    error
}

// Reader returns one that is good until the set changes.
func (s *Set) Reader() *Reader { return &Reader{set: s} }

// Err is set once a file could not be read. No answer counts then.
func (r *Reader) Err() error { return r.err }

// Open turns to a group, and reports whether that has any item.
func (r *Reader) Open(group uint64) bool {
	r.held, r.filed = r.held[:0], r.filed[:0]
	for _, run := range r.set.runs {
		switch items := r.from(run, Item{Group: group}); {
		case len(items) == 0 || items[0].Group != group:
		case run.file != nil:
			r.filed = append(r.filed, run)
		default:
			end := 1 // most groups are short, and some excess does no harm
			for end < len(items) && items[end].Group == group {
				end *= 2
			}
			r.held = append(r.held, items[:min(end, len(items))])
		}
	}
	return len(r.held)+len(r.filed) > 0
}

// Least returns the lowest value, from an item's on, that has its key and its group, which must be open.
func (r *Reader) Least(from Item) (value uint64, found bool) {
	consider := func(items []Item) {
		if len(items) > 0 && items[0].Group == from.Group && items[0].Key == from.Key && (!found || items[0].Value < value) {
			value, found = items[0].Value, true
		}
	}
	for _, items := range r.held {
		consider(items[search(items, from):])
	}
	for _, run := range r.filed {
		consider(r.from(run, from))
	}
	return value, found
}

// from returns some items of a run, beginning with the first that is not below one.
func (r *Reader) from(run *run, first Item) []Item {
	index := run.search(first)
	if run.file == nil {
		return run.items[index:]
	} else if index == len(run.lasts) || r.err != nil {
		return nil
	}
	if r.chunks == nil {
		r.chunks = new([16]chunk)
	}
	items, err := r.chunks[index%len(r.chunks)].load(run, index)
	r.err = err
	return items[search(items, first):]
}

func search(items []Item, first Item) int {
	return sort.Search(len(items), func(i int) bool {
		return items[i].Group > first.Group || items[i].Group == first.Group && compare(items[i], first) >= 0
	})
}
