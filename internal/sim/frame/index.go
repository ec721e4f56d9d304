package frame

import (
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/sim/record"
)

// Index finds what each of thousands of filters wants of a list, without a pass over it for each. It is safe for concurrent use.
type Index struct {
	count    int
	traits   func(position int) Traits
	postings func() postings
	// shared holds a function that gives the answer, for each plainFilter.
	shared sync.Map
}

type postings struct {
	byDID     map[uint64][]int32
	bySubject map[uint16][]int32
	// others are no commits.
	others []int32
}

// plainFilter is a Filter that names no DID.
type plainFilter struct {
	shard       Shard
	records     bool
	collections Collections
}

// NewIndex returns the index of a list that no longer changes.
func NewIndex[T any](list []T, traits func(*T) Traits) *Index {
	x := &Index{count: len(list), traits: func(position int) Traits { return traits(&list[position]) }}
	x.postings = sync.OnceValue(x.post)
	return x
}

func (x *Index) post() postings {
	p := postings{byDID: map[uint64][]int32{}, bySubject: map[uint16][]int32{}}
	for position := range int32(x.count) {
		t := x.traits(int(position))
		p.byDID[t.DID] = append(p.byDID[t.DID], position)
		if t.Kind != record.Commit {
			p.others = append(p.others, position)
		}
		for _, subject := range t.Subjects {
			if subject != 0 {
				p.bySubject[subject] = append(p.bySubject[subject], position)
			}
		}
	}
	return p
}

// Wanted returns the positions that the filter wants, in rising order. The caller must not change them.
func (x *Index) Wanted(f *Filter) []int32 {
	var candidates []int32
	switch {
	case f.DIDs != nil:
		for did := range f.DIDs {
			candidates = append(candidates, x.postings().byDID[did]...)
		}
	case f.Subjects != nil:
		candidates = slices.Clone(x.postings().others)
		for subject := range f.Subjects {
			candidates = append(candidates, x.postings().bySubject[subject]...)
		}
	default:
		answer, _ := x.shared.LoadOrStore(plainFilter{f.Shard, f.Records, f.Collections}, sync.OnceValue(func() []int32 { return x.scan(f) }))
		return answer.(func() []int32)()
	}
	slices.Sort(candidates)
	return slices.DeleteFunc(slices.Compact(candidates), func(position int32) bool { return !f.Wants(x.traits(int(position))) })
}

func (x *Index) scan(f *Filter) (wanted []int32) {
	for position := range x.count {
		if f.Wants(x.traits(position)) {
			wanted = append(wanted, int32(position))
		}
	}
	return wanted
}
