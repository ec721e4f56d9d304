// Package match lets consumers at the head sleep until the log has a message for them. It looks each new block up
// in an index of all their filters, once.
//
// It only ever says "nothing for you up to here". It picks no message and reads nothing: whatever it cannot see
// at once, such as a block that has left memory or that a redaction touches, every consumer is woken to read for itself.
package match

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/render"
)

// Feed is the growing end of the log.
type Feed interface {
	Head() model.Seq
	// Later returns a channel that is closed when there may be events above a seq, or nil if there are some now.
	Later(after model.Seq) <-chan struct{}
}

// Blocks returns the block in a form that continues from a seq, whatever its cover, or nil if that would take I/O.
type Blocks func(form render.Form, after model.Seq) *block.Block

// Mark is the end of a block. Its times are those of the last event up to there, or older.
type Mark struct {
	Through model.Seq
	Time    time.Duration
	Micros  int64
}

func (m Mark) past(b *block.Block) *Mark {
	if last := len(b.Events) - 1; last >= 0 {
		m.Time, m.Micros = b.Events[last].Time, b.Events[last].Micros
	}
	m.Through, m.Micros = b.Last, max(m.Micros, b.LastMicros)
	return &m
}

// Matcher serves the consumers of one feed, in any compression. It is safe for concurrent use.
type Matcher struct {
	form         render.Form
	blocks       Blocks
	pause        func() time.Duration
	mostCouriers int
	running      sync.WaitGroup
	// mark is how far all sleepers have come. It moves only after those have been woken who may not pass.
	mark   atomic.Pointer[Mark]
	filing sync.Mutex // taken before mu

	mu       sync.Mutex
	groups   map[model.FilterID]*group
	due      []visit // oldest first
	couriers int
	// These are set while there are groups.
	index      *index
	stop       context.CancelFunc
	begun      model.Seq // the end of the last block that has been looked up
	authorless int       // groups that name no authors
}

// New returns a matcher for an uncompressed form. Pause gives the least time between two deliveries to a consumer.
func New(form render.Form, blocks Blocks, pause func() time.Duration) *Matcher {
	m := &Matcher{form: form, blocks: blocks, pause: pause, mostCouriers: mostCouriers(), groups: map[model.FilterID]*group{}}
	m.mark.Store(new(Mark))
	return m
}

// Wait returns once the matcher has stopped. Call it when every seat has been left.
func (m *Matcher) Wait() { m.running.Wait() }

// follow moves the mark to the head, a block at a time, until ctx ends. That happens under the mutex.
func (m *Matcher) follow(ctx context.Context, feed Feed, at *Mark) {
	var woken []*Seat
	for ctx.Err() == nil {
		if later := feed.Later(at.Through); later != nil {
			select {
			case <-later:
			case <-ctx.Done():
			}
			continue
		}
		next := &Mark{Through: feed.Head()}
		b, takers := m.match(ctx, at.Through, next.Through)
		if b != nil {
			next = at.past(b)
		}
		at, woken = next, m.advance(ctx, next, b, takers, woken[:0])
		for _, s := range woken {
			s.signal()
		}
		clear(woken)
	}
}

// match returns the next block, if it is at hand, and the groups that want something of it.
func (m *Matcher) match(ctx context.Context, after, head model.Seq) (*block.Block, []*group) {
	if m.form.Records && m.allNameAuthors() { // then frames tell whether any record is worth rendering
		frames := m.block(render.Form{}, after, head)
		candidates, complete := m.lookUp(ctx, frames, after)
		mayWant := func(g *group) bool { return !render.Want{After: after, Filter: g.wanted.Filter}.Unwanted(frames) }
		if complete && !slices.ContainsFunc(candidates, mayWant) {
			return frames, nil
		}
	}
	b := m.block(m.form, after, head)
	candidates, _ := m.lookUp(ctx, b, after)
	return b, slices.DeleteFunc(candidates, func(g *group) bool { return !g.isTaker(b, after) })
}

// block ends at the head, beyond which no consumer can read.
func (m *Matcher) block(form render.Form, after, head model.Seq) *block.Block {
	if b := m.blocks(form, after); b != nil {
		return b.Until(head)
	}
	return nil
}

func (m *Matcher) allNameAuthors() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.authorless == 0
}

// lookUp asks the index. A group that joins later must read the block for itself.
func (m *Matcher) lookUp(ctx context.Context, b *block.Block, after model.Seq) (candidates []*group, allNameAuthors bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if b == nil || ctx.Err() != nil {
		return nil, false
	}
	m.begun = max(m.begun, b.Last)
	return m.index.candidates(b, after), m.authorless == 0
}

// advance moves the mark past a block, or past what was not at hand if that is nil. It appends those whom it has woken.
func (m *Matcher) advance(ctx context.Context, next *Mark, b *block.Block, takers []*group, woken []*Seat) []*Seat {
	m.mu.Lock()
	defer m.mu.Unlock()
	if ctx.Err() != nil {
		return woken
	}
	if b == nil || len(b.Cover) > 0 {
		for _, g := range m.groups {
			if b == nil || !b.Cover.Includes(model.CoverOf(g.wanted.Shard)) {
				takers = append(takers, g)
			}
		}
	}
	before := m.mark.Load()
	for _, g := range takers {
		for _, s := range g.sleepers {
			s.passed.Store(before)
			if s.delivery != nil {
				m.dispatch(s)
			} else {
				woken = append(woken, s)
			}
		}
		clear(g.sleepers)
		g.sleepers = g.sleepers[:0]
		g.clearFrom.Store(max(g.clearFrom.Load(), next.Through))
	}
	m.begun = max(m.begun, next.Through)
	m.mark.Store(next)
	return woken
}
