package match

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/render"
)

// termsAtOnce are filed in some 50 µs, for which all others wait.
const termsAtOnce = 256

// group is the seats with equal filters. The matcher's mutex guards it.
type group struct {
	id           model.FilterID
	wanted       render.Stream // only follow may call its methods
	termsSuffice bool
	index        *index
	filed        sync.Once
	number       uint32
	round        uint64 // in which the index last found it
	// clearFrom is a seq between which and the matcher's mark the group has no message.
	clearFrom atomic.Int64
	seats     int
	sleepers  []*Seat
}

// isTaker tries a group that the index has found. One #identity finds every filter of subjects, so it spares what it can.
func (g *group) isTaker(b *block.Block, after model.Seq) bool {
	return g.termsSuffice || g.wanted.WantsAny(b, after)
}

// join returns a group that is in the index.
func (m *Matcher) join(feed Feed, wanted render.Stream) *group {
	g := m.enter(feed, wanted.Filter.ID(m.form.V2, wanted.Shard), wanted)
	g.filed.Do(func() {
		m.file(g, true)
		m.mu.Lock()
		defer m.mu.Unlock()
		g.clearFrom.Store(m.begun)
	})
	return g
}

func (m *Matcher) enter(feed Feed, id model.FilterID, wanted render.Stream) *group {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.groups) == 0 {
		var ctx context.Context
		ctx, m.stop = context.WithCancel(context.Background())
		from := &Mark{Through: feed.Head()}
		m.index, m.begun = newIndex(), from.Through
		m.mark.Store(from)
		m.running.Go(func() { m.follow(ctx, feed, from) })
	}
	g := m.groups[id]
	if g == nil {
		g = &group{id: id, wanted: wanted, index: m.index, termsSuffice: wanted.Shard.Of <= 1 && wanted.Filter.TermsSuffice()}
		m.groups[id], m.authorless = g, m.authorless+1-min(wanted.Filter.DIDs(), 1)
		m.index.number(g)
	}
	g.seats++
	return g
}

func (m *Matcher) leave(g *group) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if g.seats--; g.seats > 0 {
		return
	}
	m.authorless -= 1 - min(g.wanted.Filter.DIDs(), 1)
	delete(m.groups, g.id)
	if len(m.groups) == 0 {
		m.stop()
		m.index = nil
		return
	}
	m.running.Go(func() {
		m.file(g, false)
		m.mu.Lock()
		defer m.mu.Unlock()
		g.index.forget(g)
	})
}

// file adds a group to the index, or removes it. Large ones take turns, so that the feed never queues behind a crowd of them.
func (m *Matcher) file(g *group, present bool) {
	set := func(terms []filter.Term) {
		m.mu.Lock()
		defer m.mu.Unlock()
		g.index.set(g, terms, present)
	}
	if f := g.wanted.Filter; f.DIDs()+f.Subjects().Len() <= termsAtOnce {
		set(f.Terms())
		return
	}
	m.filing.Lock()
	defer m.filing.Unlock()
	for some := range slices.Chunk(g.wanted.Filter.Terms(), termsAtOnce) {
		set(some)
	}
}
