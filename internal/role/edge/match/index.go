package match

import (
	"hash/maphash"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

const (
	// Terms share so many lists. Of millions each then takes 11 bytes, and not 50.
	termLists = 1 << 18
	// A longer list is searched once for each term, however often a block has that.
	shortList = 128
)

// index finds the groups that may want something of a block. Each is filed under its filter's terms, or else under its shard.
type index struct {
	seed    maphash.Seed
	byTerm  lists[filter.Term, posting]
	byShard map[uint32]lists[uint32, *group] // by the number of shards, and then by index
	// Postings name groups by number, so that the collector need not read them.
	groups []*group
	unused []uint32

	// Candidates reuses these.
	round    uint64
	found    []*group
	searched map[uint32]bool // terms, and then shards
}

type posting struct {
	term  filter.Term
	group uint32
}

type lists[K, V comparable] map[K][]V

func (l lists[K, V]) set(key K, item V, present bool) {
	list := l[key]
	if present {
		l[key] = append(list, item)
		return
	}
	last := len(list) - 1
	list[slices.Index(list, item)] = list[last]
	l[key] = slices.Delete(list, last, last+1)
	if last == 0 {
		delete(l, key)
	} else if last < cap(list)/4 {
		l[key] = slices.Clone(l[key])
	}
}

func newIndex() *index {
	return &index{seed: maphash.MakeSeed(), byTerm: lists[filter.Term, posting]{}, byShard: map[uint32]lists[uint32, *group]{}, searched: map[uint32]bool{}}
}

// listOf uses a secret, since anyone can find DIDs whose terms share some bits.
func (x *index) listOf(term filter.Term) filter.Term {
	return filter.Term(maphash.Comparable(x.seed, term) % termLists)
}

// number gives a group the number under which it is filed.
func (x *index) number(g *group) {
	if last := len(x.unused) - 1; last >= 0 {
		g.number, x.unused = x.unused[last], x.unused[:last]
		x.groups[g.number] = g
	} else {
		g.number, x.groups = uint32(len(x.groups)), append(x.groups, g)
	}
}

// forget takes a group that is filed under nothing.
func (x *index) forget(g *group) { x.groups[g.number], x.unused = nil, append(x.unused, g.number) }

// set adds or removes a group under some of its terms, or under its shard if it has none.
func (x *index) set(g *group, terms []filter.Term, present bool) {
	for _, term := range terms {
		x.byTerm.set(x.listOf(term), posting{term, g.number}, present)
	}
	if len(terms) > 0 {
		return
	}
	of := max(g.wanted.Shard.Of, 1)
	if x.byShard[of] == nil {
		x.byShard[of] = lists[uint32, *group]{}
	}
	x.byShard[of].set(g.wanted.Shard.Index, g, present)
	if len(x.byShard[of]) == 0 {
		delete(x.byShard, of)
	}
}

// candidates returns every group that wants one of a block's messages above a seq, and a few others. The list is valid until the next call.
func (x *index) candidates(b *block.Block, after model.Seq) []*group {
	clear(x.searched)
	clear(x.found)
	x.round, x.found = x.round+1, x.found[:0]
	for term := range b.Terms(after) {
		if list := x.byTerm[x.listOf(term)]; x.isDue(uint32(term), len(list)) {
			for _, p := range list {
				if p.term == term {
					x.collect(x.groups[p.group])
				}
			}
		}
	}
	for of, byIndex := range x.byShard {
		clear(x.searched)
		for _, ev := range b.Events[b.FirstAbove(after):] {
			if list := byIndex[ev.ShardKey%of]; x.isDue(ev.ShardKey%of, len(list)) {
				x.collect(list...)
			}
		}
	}
	return x.found
}

func (x *index) isDue(key uint32, length int) bool {
	if length <= shortList {
		return true
	}
	due := !x.searched[key]
	x.searched[key] = true
	return due
}

func (x *index) collect(groups ...*group) {
	for _, g := range groups {
		if g.round != x.round {
			g.round, x.found = x.round, append(x.found, g)
		}
	}
}
