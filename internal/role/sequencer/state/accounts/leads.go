package accounts

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// noteLead lists a shelved commit that is in no run, if it may be the only sign of an account that has moved on. The entry goes with the frame.
func (m *Machine) noteLead(a open, c *model.Claim) {
	if c.Kind == model.ClaimRefusal && a.Resolved != 0 && !a.hasHead() && a.Identity.Host != m.hosts.ByID(c.Host).Name {
		m.Write.Blind.Set(ledger.Leads.ByHost(c.Host, a.did), nil)
	}
}

// NextLead returns the first such entry from a sender and a DID on, or zeros.
func (q Queries) NextLead(from model.HostID, fromDID string) (sender model.HostID, did string, err error) {
	err = q.m.DB.Scan(ledger.Leads.Key(), ledger.Leads.ByHost(from, fromDID)[1:], func(key, _ []byte) (bool, error) {
		sender, did = ledger.CutHost(key)
		return false, nil
	})
	return sender, did, err
}
