package state

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// ExportTallies returns those that a leader saved last, by their totals' names.
func (m *Machine) ExportTallies() (tallies map[string]model.ExportTally, err error) {
	if err := m.ledger.Flush(); err != nil {
		return nil, err
	}
	err = m.ledger.DB.Get(ledger.ExportsRow.Key(), ledger.Into(&tallies))
	return tallies, err
}
