package legacy

import "driftwood.example/driftwood/internal/cluster/model"

// Consumers can have an account from our listRepos alone. These keep them right when that is first overruled.

// onlyListed reports an account that consumers can have from listRepos, and of which they have had no commit and no status.
func (m *Machine) onlyListed(a open) bool {
	return a.Listed.Rev != 0 && a.StatusSeq == 0 && m.Reached(model.Version5)
}

// adoptListed lets a listed status count like one from the host's stream: it holds commits back, and returns after one of the relay's own.
func (m *Machine) adoptListed(a open) {
	if m.onlyListed(a) && a.Listed.Status.Inactive {
		m.change(a).HostStatus = a.Listed.Status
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
