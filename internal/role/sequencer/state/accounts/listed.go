package accounts

import "driftwood.example/driftwood/internal/cluster/model"

// Consumers can have an account from our listRepos alone. These keep them right when that is first overruled.

// onlyListed reports an account that consumers can have from listRepos, and of which they have had no commit and no status.
func (m *Machine) onlyListed(a open) bool {
	return a.Listed.Rev != 0 && a.StatusSeq == 0 && m.Reached(model.Version5)
}

// adoptListed comes before a status of the relay's own, so that the listed one returns after it.
func (m *Machine) adoptListed(a open) {
	if m.onlyListed(a) && a.Listed.Status.Inactive {
		m.change(a).HostStatus = a.Listed.Status
	}
}

// activateListed comes before a commit. One beyond the listed head shows that the account is no longer inactive.
func (m *Machine) activateListed(a open, c *model.Claim) {
	if m.onlyListed(a) && a.Listed.Status.Inactive && c.Head.Rev > a.Listed.Rev {
		m.change(a).Announced = a.Listed.Status
		m.tell(a)
	}
}

// letListedThrough follows the end of a hold, in which consumers were shown the account as throttled and could not fetch it.
func (m *Machine) letListedThrough(a open) {
	if !m.onlyListed(a) {
		return
	}
	m.adoptListed(a)
	m.change(a).Announced = model.Throttled
	m.oweSync(a)
	m.awaitHost(a)
	m.payIdentity(a)
}
