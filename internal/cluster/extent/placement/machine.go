// Package placement decides where a writer's records go, and when they count as
// durable. It has no goroutines, clocks or I/O: events go in, and Step says what
// to do.
package placement

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Machine places records, each tagged with a T. It is not safe for concurrent use.
//
// Its invariants are what the sequencer relies on:
//   - Records are confirmed in the order appended, at rising (extent, offset).
//   - An extent's confirmed records are contiguous from offset 0.
//   - No offset is used twice, so all copies of an extent agree where they overlap.
type Machine[T any] struct {
	maxAge  time.Duration
	view    *model.View
	peers   peers
	supply  supply
	third   third
	suspect suspectZone

	queue    []record[T]    // unconfirmed, in order
	placed   int            // how many of queue have a place
	current  *extent        // takes the next record; may be nil
	reported model.ExtentID // the extent of the last confirmation

	patience  time.Duration // how long a store may hold up the queue in silence
	calmSince time.Time
	out       Output[T]
}

type record[T any] struct {
	tag      T
	length   uint32
	extent   *extent
	offset   uint32
	placedAt time.Time
}

// Placed is a record and its place.
type Placed[T any] struct {
	Tag    T
	Extent model.ExtentID
	Offset uint32
}

// Send is a record for one store's link.
type Send[T any] struct {
	Store model.NodeID
	Placed[T]
}

// Cut is a link to end, whose later events must not reach the machine.
type Cut struct {
	Store  model.NodeID
	Reason string
}

// Output is what to do after a step, in the order of its fields.
type Output[T any] struct {
	Cuts []Cut
	// Dials are links to open. A link delivers its sends in order, and reports
	// Greeted, then Synced any number of times, and Failed if it ends.
	Dials     []model.Node
	Sends     []Send[T]
	Confirmed []Placed[T]
	// Issue asks for an extent, if possible not on Avoid. Answer with Issued or IssueFailed.
	Issue bool
	Avoid []model.NodeID
}

// New returns a machine that leaves an extent maxAge after its first record.
func New[T any](maxAge time.Duration) *Machine[T] {
	return &Machine[T]{maxAge: maxAge, view: &model.View{}, patience: minPatience}
}

// SetView takes the cluster's newest view.
func (m *Machine[T]) SetView(view *model.View) { m.view = view }

// Append queues a record of a length that includes its header. One of length 0
// is sent nowhere, and is confirmed with the lowest extent that may still be written.
func (m *Machine[T]) Append(tag T, length uint32) {
	m.queue = append(m.queue, record[T]{tag: tag, length: length})
}

// Unconfirmed returns the tags of the records that still wait.
func (m *Machine[T]) Unconfirmed() []T {
	tags := make([]T, len(m.queue))
	for i, r := range m.queue {
		tags[i] = r.tag
	}
	return tags
}

// Greeted reports that a store has accepted its link.
func (m *Machine[T]) Greeted(store model.NodeID) { m.peers.get(store).state = linked }

// Synced reports that a store has made an extent durable up to end.
func (m *Machine[T]) Synced(store model.NodeID, id model.ExtentID, end uint32, now time.Time) {
	m.peers.get(store).synced(id, end, now)
	if e := m.current; e != nil && e.ID == id && m.holders(e, end).Stores >= model.Copies {
		m.third.givenUp = false
	}
}

// Failed reports that a store's link has ended.
func (m *Machine[T]) Failed(store model.NodeID, now time.Time) { m.peers.get(store).fail(now) }

// Step acts on the events so far. Call it after them, and every few tens of milliseconds.
func (m *Machine[T]) Step(now time.Time) Output[T] {
	m.out = (Output[T]{})
	if now.After(m.suspect.until) {
		m.suspect = suspectZone{}
	}
	m.confirm(now)
	m.cutSlowStores(now)
	m.cutStalledStores(now)
	m.abandonIfHopeless()
	m.tendLinks(now)
	m.place(now)
	m.confirm(now)
	m.orderSpare(now)
	m.third.watch(len(m.queue) == 0, len(m.out.Confirmed) > 0, now)
	return m.out
}

// place gives places to as many records as it can.
func (m *Machine[T]) place(now time.Time) {
	for m.roll(now); m.placed < len(m.queue) && m.current != nil; m.roll(now) {
		r, e := &m.queue[m.placed], m.current
		if r.length > 0 && (!m.writable(e) || e.length >= 2*e.rollSize()) {
			return
		}
		r.extent, r.offset, r.placedAt = e, e.length, now
		m.placed++
		if r.length > 0 {
			m.send(r, now)
		}
	}
}

func (m *Machine[T]) send(r *record[T], now time.Time) {
	e := r.extent
	if e.length == 0 {
		e.begun = now
		for _, p := range m.reachable(e) {
			e.copies = append(e.copies, p.begin(e))
		}
	}
	e.length += r.length
	for _, c := range e.copies {
		if !c.dropped {
			m.out.Sends = append(m.out.Sends, Send[T]{c.peer.id, Placed[T]{r.tag, e.ID, r.offset}})
		}
	}
}

// confirm reports the records at the front of the queue that are durable.
func (m *Machine[T]) confirm(now time.Time) {
	for len(m.queue) > 0 {
		r := m.queue[0]
		if r.length > 0 {
			if r.extent == nil || !m.holders(r.extent, r.end()).Covers(m.need(r.extent)) {
				return
			}
			r.extent.chargeLaggards(r.end(), r.length, now)
			if now.Sub(r.placedAt) > m.patience/4 {
				m.calmSince = now
			}
		} else {
			r.offset = 0
			if r.extent == nil && m.current != nil {
				return // place is about to give it the current extent
			}
		}
		if r.extent != nil {
			m.reported = r.extent.ID
			m.placed--
		}
		m.out.Confirmed = append(m.out.Confirmed, Placed[T]{r.tag, m.reported, r.offset})
		m.queue[0] = record[T]{}
		m.queue = m.queue[1:]
	}
}

func (r record[T]) end() uint32 { return r.offset + r.length }

// need is the synced copies that confirm a record of e. It never falls below what a view has asked for.
func (m *Machine[T]) need(e *extent) model.Spread {
	e.need = e.need.Max(m.view.Need())
	if m.wantsThird() {
		return e.need.Max(model.Spread{Stores: model.Copies})
	}
	return e.need
}

// abandonIfHopeless takes back every place once the first record can no longer be
// confirmed in its own, because those behind it must not end up before it.
func (m *Machine[T]) abandonIfHopeless() {
	if m.placed == 0 {
		return
	}
	if r := m.queue[0]; m.possibleHolders(r.extent, r.end()).Covers(m.need(r.extent)) {
		return
	}
	for i := range m.placed {
		m.queue[i].extent = nil
	}
	m.placed = 0
	if m.current != nil && m.current.length > 0 {
		m.current = nil
	}
}

// isGood reports whether a new extent should use a store.
func (m *Machine[T]) isGood(n *model.Node) bool {
	return n.Takes(model.Store) && !n.Full && !m.peers.shunned(n.ID) && !m.suspect.covers(n)
}

type goodStore struct {
	id   model.NodeID
	zone model.Zone
}

// goodStores lists those, in order of id.
func (m *Machine[T]) goodStores() (good []goodStore) {
	for i := range m.view.Nodes {
		if n := &m.view.Nodes[i]; m.isGood(n) {
			good = append(good, goodStore{n.ID, n.Zone})
		}
	}
	return good
}

// reachable lists the stores to which e's next record would go.
func (m *Machine[T]) reachable(e *extent) []*peer {
	var stores []*peer
	for _, c := range e.copies {
		if !c.dropped {
			stores = append(stores, c.peer)
		}
	}
	if e.length > 0 {
		return stores
	}
	for _, p := range m.peers {
		if p.state == linked && slices.Contains(e.Stores, p.id) && !m.isSuspect(p.id) {
			stores = append(stores, p)
		}
	}
	return stores
}

func (m *Machine[T]) reaches(e *extent) func(*model.Node) bool {
	stores := m.reachable(e)
	return func(n *model.Node) bool {
		return slices.ContainsFunc(stores, func(p *peer) bool { return p.id == n.ID })
	}
}

func (m *Machine[T]) writable(e *extent) bool {
	return m.view.SyncCopies > 0 && m.view.Spread(m.reaches(e)).Covers(m.need(e))
}
