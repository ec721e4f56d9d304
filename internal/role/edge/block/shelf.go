package block

import (
	"cmp"
	"iter"

	"github.com/RaduBerinde/btreemap"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Stretch is anything that holds the events above one seq, up to another.
type Stretch interface {
	comparable
	Range() model.SeqRange
}

// Shelf finds stretches by seq. They may overlap, but none lies within another, so their starts
// are in the order of their ends. It is not safe for concurrent use.
type Shelf[T Stretch] struct {
	byLast *btreemap.BTreeMap[model.Seq, T]
}

// NewShelf returns an empty shelf.
func NewShelf[T Stretch]() *Shelf[T] {
	const degree = 16
	return &Shelf[T]{btreemap.New[model.Seq, T](degree, cmp.Compare)}
}

// Above lists the stretches that end above a seq, in order. A nil shelf has none.
func (s *Shelf[T]) Above(after model.Seq) iter.Seq[T] {
	return func(yield func(T) bool) {
		if s != nil {
			s.byLast.AscendFunc(btreemap.GT(after), btreemap.Max[model.Seq](), func(_ model.Seq, item T) bool { return yield(item) })
		}
	}
}

// Find returns the stretch that continues from after, or the zero T.
func (s *Shelf[T]) Find(after model.Seq) (found T) {
	for item := range s.Above(after) {
		if item.Range().After <= after {
			found = item
		}
		break
	}
	return found
}

// Put adds a stretch, and returns those that it displaces: any within it, or around it.
func (s *Shelf[T]) Put(item T) (displaced []T) {
	r := item.Range()
	for other := range s.Above(r.After) {
		o := other.Range()
		if o.After > r.After && o.Last > r.Last {
			break
		}
		if o.After >= r.After || o.Last >= r.Last {
			displaced = append(displaced, other)
		}
	}
	for _, other := range displaced {
		s.Remove(other)
	}
	s.byLast.ReplaceOrInsert(r.Last, item)
	return displaced
}

// Has reports whether the stretch is there.
func (s *Shelf[T]) Has(item T) bool {
	_, present, _ := s.byLast.Get(item.Range().Last)
	return present == item
}

// Remove reports whether the stretch was there.
func (s *Shelf[T]) Remove(item T) bool {
	present := s.Has(item)
	if present {
		s.byLast.Delete(item.Range().Last)
	}
	return present
}
