package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// reportTime is ample for a store to learn of a seal, and to answer.
	reportTime = 5 * time.Second
	// idleTime is ample for a writer to submit what it has stored.
	idleTime = 2 * time.Second
)

// An extent's lists of stores are replaced, never edited, because queries hand them out.

func (m *Machine) openExtent(o *OpenExtent) (model.Extent, error) {
	owned := &m.totals.OrderExtents
	if o.Session != 0 {
		n := m.inSession(o.Node, o.Session)
		if n == nil {
			return model.Extent{}, control.ErrSessionOver
		}
		owned, m.dirty.nodes[n.ID] = &n.Open, true
	}
	m.totals.LastExtent++
	e := &extentRow{Extent: model.Extent{ID: m.totals.LastExtent, Stores: o.Stores}}
	m.extents[e.ID] = e
	m.changeExtent(e)
	*owned = append(*owned, e.ID)
	return e.Extent, nil
}

// extend makes a durable record part of its open extent.
func (m *Machine) extend(at model.Location) *extentRow {
	e := m.extents[at.Extent]
	e.Length, e.Used = max(e.Length, at.End()), m.totals.Now
	m.changeExtent(e)
	return e
}

// sealBelow seals those of the open extents that are below limit, and returns the rest.
func (m *Machine) sealBelow(open []model.ExtentID, limit model.ExtentID) []model.ExtentID {
	for len(open) > 0 && open[0] < limit {
		e := m.extents[open[0]]
		e.Sealed, e.ReportsDue = true, m.totals.Now+reportTime
		m.changeExtent(e)
		if e.Length == 0 {
			m.deleteExtent(e.ID)
		}
		open = open[1:]
	}
	return open
}

// sealIdle does for writers that find no room what their next batch would do. Each keeps its last two
// extents if it has claimed nothing in them, since to claim in a sealed one ends its session.
func (m *Machine) sealIdle() {
	for _, n := range m.nodes {
		var limit model.ExtentID
		for i, id := range n.Open {
			e := m.extents[id]
			if e.Length > 0 && m.totals.Now-e.Used < idleTime {
				break
			}
			if e.Length > 0 || i < len(n.Open)-2 {
				limit, m.dirty.nodes[n.ID] = id+1, true
			}
		}
		n.Open = m.sealBelow(n.Open, limit)
	}
}

func (m *Machine) deleteExtent(id model.ExtentID) {
	m.changeExtent(m.extents[id])
	delete(m.extents, id)
}

func (m *Machine) noteCopies(report *control.StoreReport) {
	for _, id := range report.Lost {
		if e := m.extents[id]; e != nil {
			// The rest of a damaged copy may be needed, so the store keeps it.
			if slices.Contains(e.Whole, report.Node) && !slices.Contains(e.Stores, report.Node) {
				e.Stores = append(slices.Clip(e.Stores), report.Node)
			}
			e.Whole, e.ReportsDue = without(e.Whole, report.Node), 0
			m.changeExtent(e)
		}
	}
	for _, id := range report.Whole {
		if e := m.extents[id]; e != nil && e.Sealed && slices.Contains(e.Stores, report.Node) {
			e.Whole = append(without(e.Whole, report.Node), report.Node)
			m.changeExtent(e)
			m.dropSurplus(e)
		}
	}
	m.tendDrafts()
}

func (m *Machine) place(placements []Placement) {
	for _, p := range placements {
		if e := m.extents[p.Extent]; e != nil && e.Sealed {
			e.Stores, e.ReportsDue = p.Stores, 0
			m.changeExtent(e)
			m.dropSurplus(e)
		}
	}
}

// dropSurplus lets other copies go once every store that should have one does, and can serve it.
func (m *Machine) dropSurplus(e *extentRow) {
	doubtful := func(id model.NodeID) bool {
		n := m.nodes[id]
		return !slices.Contains(e.Whole, id) || (n != nil && !n.Serves())
	}
	if len(e.Whole) > len(e.Stores) && len(e.Stores) > 0 && !slices.ContainsFunc(e.Stores, doubtful) {
		e.Whole = e.Stores
		m.changeExtent(e)
	}
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(other T) bool { return other == item })
}

// tendExtents deletes the extents whose events have expired or been rewritten, and the copies that are no longer needed.
func (m *Machine) tendExtents(t *Tick) {
	m.fileChanges()
	catalog := m.Catalog()
	for surplus := range catalog.walk(surplusList, 0, 0) {
		m.dropSurplus(m.extents[surplus.ID])
	}
	for spent := range catalog.walk(expiryList, 0, m.spentThrough()) {
		e := m.extents[spent.ID]
		if e.Pins <= 0 || slices.Contains(t.LetGo, e.ID) || m.totals.Now-e.Used >= t.Retention+parkTime || m.overridesPins(e, t.Retention) {
			m.deleteExtent(e.ID)
		}
	}
}

// spentThrough is the seq up to which no event is read from an extent.
func (m *Machine) spentThrough() uint64 { return uint64(max(m.totals.Trimmed, m.totals.Rewritten)) }

// Unsettled returns the extents that ingest wrote: those whose events are yet to be
// rewritten, and those that are left only for their parked commits, newest first.
func (m *Machine) Unsettled() (waiting, parked []*model.Extent) {
	m.mu.RLock()
	catalog, through := m.Catalog(), m.spentThrough()
	for spent := range catalog.walk(expiryList, 0, through) {
		if m.extents[spent.ID].Pins > 0 {
			parked = append(parked, spent)
		}
	}
	m.mu.RUnlock()
	slices.Reverse(parked)
	return slices.AppendSeq(slices.Collect(catalog.Open()), catalog.walk(expiryList, through+1, math.MaxUint64)), parked
}

// Extents lists the extents that match, by id. It looks at every one.
func (m *Machine) Extents(match func(*model.Extent) bool) []model.Extent {
	var matched []*model.Extent
	for e := range m.Catalog().All() {
		if match(e) {
			matched = append(matched, e)
		}
	}
	slices.SortFunc(matched, func(a, b *model.Extent) int { return cmp.Compare(a.ID, b.ID) })
	extents := slices.Grow([]model.Extent(nil), len(matched))
	for _, e := range matched {
		extents = append(extents, *e)
	}
	return extents
}

// Extent finds one that has not expired.
func (m *Machine) Extent(id model.ExtentID) (model.Extent, bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if e := m.extents[id]; e != nil {
		return e.Extent, true
	}
	return model.Extent{}, false
}

// StoresOf returns where to look for an extent, whole copies first.
func (m *Machine) StoresOf(id model.ExtentID) []model.NodeID {
	e, _ := m.Extent(id)
	return e.Holders()
}
