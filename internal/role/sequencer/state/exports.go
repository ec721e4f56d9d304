package state

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// ExportDebts returns those that a leader saved last, by their totals' names.
func (m *Machine) ExportDebts() (debts map[string]model.ExportDebt, err error) {
	if err := m.ledger.Flush(); err != nil {
		return nil, err
	}
	err = m.ledger.DB.Get(ledger.ExportsRow.Key(), ledger.Into(&debts))
	return debts, err
}
