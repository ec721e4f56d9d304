package state

import "driftwood.example/driftwood/internal/cluster/control"

// Foreign answers control.UnreadForeign.
func (m *Machine) Foreign(did string) control.Mismatches {
	m.ledger.Mu.RLock()
	defer m.ledger.Mu.RUnlock()
	return m.aside.Foreign(did)
}
