package aside

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Foreign gives an account's commits at hosts that were not its own, and that no node reads now.
func (m *Machine) Foreign(did string) (found control.Mismatches) {
	for id, rows := range m.byHost {
		r := rows[did]
		if !r.Foreign || r.LastRev == 0 {
			continue
		}
		if h := m.hosts.ByID(id); h == nil || h.Name != r.Name || h.Node == 0 {
			mismatch := model.Refusal{DID: did, Rev: r.LastRev, Reason: "the directory named another host when it came"}
			if r.Arrived != 0 {
				mismatch.At = time.UnixMicro(r.Arrived)
			}
			found.Add(control.Mismatches{Accounts: 1, Newest: mismatch, From: r.Name})
		}
	}
	return found
}
