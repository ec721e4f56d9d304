package match

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

// A term takes some 50 bytes here. So a filter with more than maxTerms is tried on every block, by its own sieve.
const maxTerms = 256

// index finds the groups that may want something of a block. Each is filed under its filter's terms, or else under its shard.
type index struct {
	byTerm  lists[filter.Term]
	byShard map[uint32]lists[uint32] // by the number of shards, and then by index

	// Candidates reuses these.
	round uint64
	found []*group
	seen  map[**group]bool // the lists that have been added
}

type lists[K comparable] map[K][]*group

func (l lists[K]) set(key K, g *group, present bool) {
	list := l[key]
	if present {
		l[key] = append(list, g)
		return
	}
	last := len(list) - 1
	list[slices.Index(list, g)], list[last] = list[last], nil
	if l[key] = list[:last]; last == 0 {
		delete(l, key)
	}
}

func newIndex() *index {
	return &index{byTerm: lists[filter.Term]{}, byShard: map[uint32]lists[uint32]{}, seen: map[**group]bool{}}
}

// set adds or removes a group.
func (x *index) set(g *group, present bool) {
	if terms := g.wanted.Filter.Terms(); len(terms) > 0 && len(terms) <= maxTerms {
		for _, term := range terms {
			x.byTerm.set(term, g, present)
		}
		return
	}
	of := max(g.wanted.Shard.Of, 1)
	if x.byShard[of] == nil {
		x.byShard[of] = lists[uint32]{}
	}
	if x.byShard[of].set(g.wanted.Shard.Index, g, present); len(x.byShard[of]) == 0 {
		delete(x.byShard, of)
	}
}

// candidates returns every group that wants one of a block's messages above a seq, and a few others. The list is valid until the next call.
func (x *index) candidates(b *block.Block, after model.Seq) []*group {
	clear(x.seen)
	clear(x.found)
	x.round, x.found = x.round+1, x.found[:0]
	events := b.Events[b.FirstAbove(after):]
	for term := range b.Terms(after) {
		x.collect(x.byTerm[term])
	}
	for of, byIndex := range x.byShard {
		for i := range events {
			x.collect(byIndex[events[i].ShardKey%of])
		}
	}
	return x.found
}

func (x *index) collect(list []*group) {
	if len(list) == 0 || x.seen[&list[0]] {
		return
	}
	x.seen[&list[0]] = true
	for _, g := range list {
		if g.round != x.round {
			g.round, x.found = x.round, append(x.found, g)
		}
	}
}
