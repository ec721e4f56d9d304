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
	goodThen []model.NodeID // the good stores when it was asked for
	need     int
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

func (e *extent) holders(end uint32) int {
	return model.Count(e.copies, func(c *replica) bool { return c.synced >= end })
}

func (e *extent) possibleHolders(end uint32) int {
	return model.Count(e.copies, func(c *replica) bool { return c.synced >= end || !c.dropped })
}

// chargeLaggards notes who has yet to sync a record that is confirmed.
func (e *extent) chargeLaggards(end, length uint32, now time.Time) {
	for _, c := range e.copies {
		if c.synced < end && !c.dropped {
			c.peer.owe(debt{c, end, length, now})
		}
	}
}

// supply keeps an extent ready ahead of need.
type supply struct {
	spare    *extent
	asking   bool
	goodThen []model.NodeID
	answered time.Time
}

// Issued takes the extent that Output.Issue asked for.
func (m *Machine[T]) Issued(issued model.Extent, now time.Time) {
	m.supply.asking, m.supply.answered = false, now
	if m.supply.spare != nil && m.current != nil {
		m.current.overtaken = true
	}
	m.supply.spare = &extent{Extent: issued, goodThen: m.supply.goodThen}
}

// IssueFailed reports that Output.Issue got no extent.
func (m *Machine[T]) IssueFailed(now time.Time) { m.supply.asking, m.supply.answered = false, now }

// strength is how many good stores e's next record would reach.
func (m *Machine[T]) strength(e *extent, good []model.NodeID) int {
	return model.Count(m.reachable(e), func(p *peer) bool { return slices.Contains(good, p.id) })
}

// flawed reports whether e has a bad store, or fewer stores than it could have.
func (m *Machine[T]) flawed(e *extent, good []model.NodeID) bool {
	return m.strength(e, good) < max(len(e.Stores), min(model.Copies, len(good)))
}

// roll moves to the spare if that is due. While there is none that can be
// written, the current extent stays in use.
func (m *Machine[T]) roll(good []model.NodeID, now time.Time) {
	current, spare := m.current, m.supply.spare
	if spare != nil && (current == nil || m.rollDue(current, spare, good, now) && m.writable(spare)) {
		m.current, m.supply.spare = spare, nil
	}
}

func (m *Machine[T]) rollDue(current, spare *extent, good []model.NodeID, now time.Time) bool {
	switch {
	case current.overtaken, current.length >= current.rollSize(), !m.writable(current):
		return true
	case current.length > 0 && now.Sub(current.begun) >= m.maxAge:
		return true
	}
	return m.flawed(current, good) && (!m.flawed(spare, good) || m.strength(spare, good) > m.strength(current, good))
}

// orderSpare asks for an extent if there is no spare, or a better one can be had.
func (m *Machine[T]) orderSpare(good []model.NodeID, now time.Time) {
	if m.supply.asking || !m.wantsSpare(good, now.Sub(m.supply.answered)) {
		return
	}
	m.supply.asking, m.supply.goodThen = true, good
	m.out.Issue = true
	for _, p := range m.peers {
		if p.shunned() {
			m.out.Avoid = append(m.out.Avoid, p.id)
		}
	}
}

func (m *Machine[T]) wantsSpare(good []model.NodeID, sinceAnswer time.Duration) bool {
	spare := m.supply.spare
	switch {
	case sinceAnswer < issuePause:
		return false
	case spare == nil:
		return true
	case len(good) < m.view.SyncCopies:
		return false
	case m.placed < len(m.queue) && !m.writable(spare) && sinceAnswer >= reissuePause:
		return true
	case sinceAnswer >= reissuePause && slices.ContainsFunc(spare.Stores, m.isOutOfUse): // the leader knew of it before this writer did
		return true
	}
	// Asking again about the same stores would only get the same answer.
	return m.flawed(spare, good) && !slices.Equal(good, spare.goodThen)
}

// isOutOfUse reports that the leader would give no new extent to a store.
func (m *Machine[T]) isOutOfUse(store model.NodeID) bool {
	n, _ := m.view.Node(store)
	return !n.Takes(model.Store) || n.Full
}
