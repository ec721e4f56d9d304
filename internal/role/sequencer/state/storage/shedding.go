package storage

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Shedding takes a store's copies of kept files. Only logs from before Version8 have it.
type Shedding struct {
	Store   model.NodeID
	Extents []model.ExtentID
}

func (m *Machine) shed(s *Shedding) {
	for _, id := range s.Extents {
		if e := m.extents[id]; e != nil && len(e.Whole) > 1 && slices.Contains(e.Whole, s.Store) {
			e.Stores, e.Whole = model.Without(e.Holders(), s.Store), model.Without(e.Whole, s.Store)
			e.Shed = append(slices.Clip(e.Shed), s.Store)
			m.changeExtent(e)
		}
	}
}
