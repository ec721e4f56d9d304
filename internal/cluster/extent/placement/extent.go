package placement

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// RollSize is the most at which the writer moves to its spare extent. At twice that it waits for one.
	RollSize = 128 << 20

	issuePause = 50 * time.Millisecond
	// reissuePause is the wait to replace a useless spare although nothing has changed.
	reissuePause = time.Second
)

// extent is the writer's record of an extent that was issued to it.
type extent struct {
	model.Extent
	goodThen []goodStore  // the good stores when it was asked for
	shares   model.Shares // as they were then
	need     model.Spread
	length   uint32
	begun    time.Time
	copies   []*replica // fixed by the first record
	// overtaken is set once a later extent was discarded unused. That one is
	// sealed only when the writer has moved past it.
	overtaken bool
}

// replica is one store's copy of an extent.
type replica struct {
	peer    *peer
	extent  model.ExtentID
	synced  uint32
	dropped bool // its link ended, so it gets no more
}

func (e *extent) rollSize() uint32 { return cmp.Or(e.Limit, RollSize) }

// on matches the stores whose copies match.
func (e *extent) on(match func(*replica) bool) func(*model.Node) bool {
	return func(n *model.Node) bool {
		return slices.ContainsFunc(e.copies, func(c *replica) bool { return c.peer.id == n.ID && match(c) })
	}
}

func (m *Machine[T]) holders(e *extent, end uint32) model.Spread {
	return m.view.Spread(e.on(func(c *replica) bool { return c.synced >= end }))
}

func (m *Machine[T]) possibleHolders(e *extent, end uint32) model.Spread {
	return m.view.Spread(e.on(func(c *replica) bool { return c.synced >= end || !c.dropped }))
}

// chargeLaggards notes who has yet to sync a record that is confirmed.
func (e *extent) chargeLaggards(end, length uint32, now time.Time) {
	for _, c := range e.copies {
		if c.synced < end && !c.dropped {
			c.peer.owe(unsynced{c, end, length, now})
		}
	}
}

// supply keeps an extent ready ahead of need.
type supply struct {
	spare    *extent
	asking   bool
	goodThen []goodStore
	shares   model.Shares
	answered time.Time
}

// Issued takes the extent that Output.Issue asked for.
func (m *Machine[T]) Issued(issued model.Extent, now time.Time) {
	m.supply.asking, m.supply.answered = false, now
	if m.supply.spare != nil && m.current != nil {
		m.current.overtaken = true
	}
	m.supply.spare = &extent{Extent: issued, goodThen: m.supply.goodThen, shares: m.supply.shares}
}

// IssueFailed reports that Output.Issue got no extent.
func (m *Machine[T]) IssueFailed(now time.Time) { m.supply.asking, m.supply.answered = false, now }

// strength is the good stores that e's next record would reach.
func (m *Machine[T]) strength(e *extent) model.Spread {
	reaches := m.reaches(e)
	return m.view.Spread(func(n *model.Node) bool { return reaches(n) && m.isGood(n) })
}

// flawed reports whether e has a bad store, or fewer stores or zones than it could have.
func (m *Machine[T]) flawed(e *extent) bool {
	return !m.strength(e).Covers(m.view.Spread(m.isGood).Max(model.Spread{Stores: len(e.Stores)}))
}

// roll moves to the spare if that is due. While there is none that can be
// written, the current extent stays in use.
func (m *Machine[T]) roll(now time.Time) {
	current, spare := m.current, m.supply.spare
	if spare != nil && (current == nil || m.rollDue(current, spare, now) && m.writable(spare)) {
		m.current, m.supply.spare = spare, nil
	}
}

func (m *Machine[T]) rollDue(current, spare *extent, now time.Time) bool {
	switch {
	case current.overtaken, current.length >= current.rollSize(), !m.writable(current):
		return true
	case current.length > 0 && now.Sub(current.begun) >= m.maxAge:
		return true
	}
	return m.flawed(current) && (!m.flawed(spare) || m.stronger(spare, current))
}

func (m *Machine[T]) stronger(e, than *extent) bool {
	return !m.strength(than).Covers(m.strength(e))
}

// orderSpare asks for an extent if there is no spare, or a better one can be had.
func (m *Machine[T]) orderSpare(now time.Time) {
	if m.supply.asking || !m.wantsSpare(now.Sub(m.supply.answered)) {
		return
	}
	m.supply.asking, m.supply.goodThen, m.supply.shares = true, m.goodStores(), m.view.Shares
	m.out.Issue, m.out.Avoid = true, m.suspects()
	for _, p := range m.peers {
		if p.shunned() {
			m.out.Avoid = append(m.out.Avoid, p.id)
		}
	}
}

func (m *Machine[T]) wantsSpare(sinceAnswer time.Duration) bool {
	spare := m.supply.spare
	switch {
	case sinceAnswer < issuePause:
		return false
	case spare == nil:
		return true
	case !m.view.Durable(m.isGood):
		return false
	case m.placed < len(m.queue) && !m.writable(spare) && sinceAnswer >= reissuePause:
		return true
	case sinceAnswer >= reissuePause && slices.ContainsFunc(spare.Stores, m.isOutOfUse): // the leader knew of it before this writer did
		return true
	case m.overburdens(spare) || m.current != nil && m.overburdens(m.current): // a new spare ends both
		return true
	}
	// Asking again about the same stores would only get the same answer.
	return m.flawed(spare) && !slices.Equal(m.goodStores(), spare.goodThen)
}

// overburdens reports that the share of one of e's stores has fallen since e was asked for.
func (m *Machine[T]) overburdens(e *extent) bool {
	return !e.overtaken && slices.ContainsFunc(e.Stores, func(id model.NodeID) bool { return m.view.Shares.Of(id) < e.shares.Of(id) })
}

// isOutOfUse reports that the leader would give no new extent to a store.
func (m *Machine[T]) isOutOfUse(store model.NodeID) bool {
	n, _ := m.view.Node(store)
	return !n.Takes(model.Store) || n.Full
}
