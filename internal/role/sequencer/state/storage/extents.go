package storage

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// reportTime is ample for a store to learn of a seal, and to answer.
const reportTime = 5 * time.Second

// An extent's lists of stores are replaced, never edited, because queries hand them out.

// Placement says where a sealed extent's copies belong.
type Placement struct {
	Extent model.ExtentID
	Stores []model.NodeID
}

// Issue makes an empty extent.
func (m *Machine) Issue(stores []model.NodeID) *Row {
	m.Totals.LastExtent++
	e := &Row{Extent: model.Extent{ID: m.Totals.LastExtent, Stores: stores}}
	m.extents[e.ID] = e
	m.changeExtent(e)
	return e
}

// Extend makes a durable record part of its open extent.
func (m *Machine) Extend(at model.Location) *Row {
	e := m.extents[at.Extent]
	e.Length, e.Used = max(e.Length, at.End()), m.Totals.Now
	m.changeExtent(e)
	return e
}

// SealBelow seals those of the open extents that are below limit, and returns the rest.
func (m *Machine) SealBelow(open []model.ExtentID, limit model.ExtentID) []model.ExtentID {
	for len(open) > 0 && open[0] < limit {
		e := m.extents[open[0]]
		e.Sealed, e.ReportsDue = true, m.Totals.Now+reportTime
		m.changeExtent(e)
		if e.Length == 0 {
			m.deleteExtent(e.ID)
		}
		open = open[1:]
	}
	return open
}

func (m *Machine) deleteExtent(id model.ExtentID) {
	if m.extents[id].Pins > 0 && m.Reached(model.Version9) {
		m.Totals.PinsLostUntil = m.Totals.Now + parkTime
	}
	m.changeExtent(m.extents[id])
	delete(m.extents, id)
}

func (m *Machine) NoteCopies(report *control.StoreReport) {
	for _, id := range report.Lost {
		if e := m.extents[id]; e != nil {
			// The rest of a damaged copy may be needed, so the store keeps it.
			if slices.Contains(e.Whole, report.Node) && !slices.Contains(e.Stores, report.Node) {
				e.Stores = append(slices.Clip(e.Stores), report.Node)
			}
			e.Whole, e.ReportsDue = model.Without(e.Whole, report.Node), 0
			m.changeExtent(e)
		}
	}
	for _, id := range report.Whole {
		if e := m.extents[id]; e != nil && e.Sealed && slices.Contains(e.Stores, report.Node) {
			e.Whole = append(model.Without(e.Whole, report.Node), report.Node)
			m.changeExtent(e)
			m.dropSurplus(e)
		}
	}
	m.tendDrafts()
}

func (m *Machine) Place(placements []Placement) {
	for _, p := range placements {
		if e := m.extents[p.Extent]; e != nil && e.Sealed {
			e.Stores, e.ReportsDue = p.Stores, 0
			if e.Shed = slices.DeleteFunc(slices.Clone(e.Shed), e.PlacedOn); len(e.Shed) == 0 {
				e.Shed = nil // as it is loaded
			}
			m.changeExtent(e)
			m.dropSurplus(e)
		}
	}
}

// ForgetStore takes a node off every extent.
func (m *Machine) ForgetStore(id model.NodeID) {
	m.FileChanges()
	for filed := range (Queries{m}).Catalog().PlacedOn(id) {
		e := m.extents[filed.ID]
		e.Stores, e.Whole = model.Without(e.Stores, id), model.Without(e.Whole, id)
		m.changeExtent(e)
	}
}

// dropSurplus lets other copies go once every store that should have one does, and can serve it.
func (m *Machine) dropSurplus(e *Row) {
	suspect := func(id model.NodeID) bool {
		return !slices.Contains(e.Whole, id) || (m.Node(id) != nil && !m.serves(id))
	}
	if len(e.Whole) > len(e.Stores) && len(e.Stores) > 0 && !slices.ContainsFunc(e.Stores, suspect) {
		e.Whole = e.Stores
		m.changeExtent(e)
	}
}

// TendExtents deletes the extents whose events have expired or been rewritten, and the copies that are no longer needed.
func (m *Machine) TendExtents(t *Tick) {
	m.FileChanges()
	catalog := Queries{m}.Catalog()
	for surplus := range catalog.Surplus() {
		m.dropSurplus(m.extents[surplus.ID])
	}
	for spent := range catalog.Expiring(0, m.spentThrough()) {
		e := m.extents[spent.ID]
		if e.Pins <= 0 || slices.Contains(t.LetGo, e.ID) || m.Totals.Now-e.Used >= t.Retention+parkTime || m.overridesPins(e, t.Retention) {
			m.noteReplaced(ReplacedFile{ID: e.ID, Last: e.LastSeq, Redactions: m.Totals.Redactions.Erased}, false)
			m.deleteExtent(e.ID)
		}
	}
}

// spentThrough is the seq up to which no event is read from an extent.
func (m *Machine) spentThrough() model.Seq { return max(m.Totals.Trimmed, m.Totals.Rewritten) }

// Unsettled returns the extents that ingest wrote: those whose events are yet to be
// rewritten, and those that are left only for their parked commits, newest first.
func (q Queries) Unsettled() (waiting, parked []*model.Extent) {
	q.m.Mu.RLock()
	catalog, through := q.Catalog(), q.m.spentThrough()
	for spent := range catalog.Expiring(0, through) {
		if q.m.extents[spent.ID].Pins > 0 {
			parked = append(parked, spent)
		}
	}
	q.m.Mu.RUnlock()
	slices.Reverse(parked)
	return slices.AppendSeq(slices.Collect(catalog.Open()), catalog.Expiring(through+1, control.NoEnd)), parked
}

// Extent finds one that has not expired.
func (q Queries) Extent(id model.ExtentID) (model.Extent, bool) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	if e := q.m.extents[id]; e != nil {
		return e.Extent, true
	}
	return model.Extent{}, false
}

// StoresOf returns where to look for an extent, whole copies first.
func (q Queries) StoresOf(id model.ExtentID) []model.NodeID {
	e, _ := q.Extent(id)
	return e.Holders()
}

// Extents lists the extents that match, by id. It looks at every one.
func (q Queries) Extents(match func(*model.Extent) bool) (extents []model.Extent) {
	for _, e := range slices.SortedFunc(q.Catalog().All(), func(a, b *model.Extent) int { return cmp.Compare(a.ID, b.ID) }) {
		if match(e) {
			extents = append(extents, *e)
		}
	}
	return extents
}
