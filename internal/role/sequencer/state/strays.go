package state

import "driftwood.example/driftwood/internal/cluster/control"

// Strays answers control.UnreadStrays.
func (m *Machine) Strays(did string) control.Doubts {
	m.ledger.Mu.RLock()
	defer m.ledger.Mu.RUnlock()
	return m.aside.Strays(did)
}
