package storage

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Readable reports whether a store that is up has all that was synced in an extent.
// An event gets a seq only while that holds, since no edge could pass it otherwise.
func (m *Machine) Readable(id model.ExtentID) bool {
	e := m.Row(id)
	serves := func(id model.NodeID) bool { n := m.Node(id); return n != nil && n.Serves() }
	switch {
	case e == nil || e.Unconfirmed():
		return false
	case slices.ContainsFunc(e.Whole, serves):
		return true
	case e.Sealed && e.ReportsDue == 0: // its stores are no longer those that it was written to
		return false
	}
	// Only so many of them need have synced it.
	return model.Count(e.Stores, serves) > max(0, len(e.Stores)-max(m.Totals.SyncCopies, 1))
}
