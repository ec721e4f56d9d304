package storage

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Frames that are set aside may wait for days. So they are moved out of the extents that have other events too,
// well before parkTime, and all that have gathered by then at once. This needs Version9.
const shelveAfter = 10 * time.Minute

// CountShelved says that a pin is for such a frame.
func (m *Machine) CountShelved(id model.ExtentID, delta int) {
	if e := m.extents[id]; e != nil {
		e.Shelved += delta
	}
}

// isShelf reports an extent to which such frames were moved, and that holds no parked commit.
func (e *Row) isShelf() bool { return e.Moved && e.Pins == e.Shelved }

// ShelvesLast orders extents by their claim to room, since a frame that is not verified must displace no parked commit.
func (q Queries) ShelvesLast(extents []*model.Extent) []*model.Extent {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	var first, last []*model.Extent
	for _, e := range extents {
		if row := q.m.extents[e.ID]; row != nil && row.isShelf() {
			last = append(last, e)
		} else {
			first = append(first, e)
		}
	}
	return append(first, last...)
}

// DueForShelves returns, in rising order, the extents out of which such frames are to be moved.
func (q Queries) DueForShelves() (extents []model.ExtentID) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	due := false
	for spent := range q.Catalog().Expiring(0, q.m.spentThrough()) {
		if e := q.m.extents[spent.ID]; e.Shelved > 0 && !e.isShelf() {
			extents, due = append(extents, e.ID), due || q.m.Totals.Now-e.Used >= shelveAfter
		}
	}
	if !due {
		return nil
	}
	slices.Sort(extents)
	return extents
}
