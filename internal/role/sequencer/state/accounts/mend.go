package accounts

import (
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Before Version5 a host's row could go to another host with accounts in it, and a takedown
// did not say which host it went with. The leader looks through such a state once, and has it mended.

// Mending is a page of the accounts that Unmended found.
type Mending struct {
	DIDs []string `cbor:",omitempty"`
	Last bool     `cbor:",omitempty"`
}

// Mend takes each account to the host that its identity names.
func (m *Machine) Mend(page *Mending) {
	for _, did := range page.DIDs {
		a := m.account(did)
		m.nameTakedown(a)
		if m.misfiled(a.account) {
			m.followMove(a)
		}
		m.settle(a)
	}
	m.Totals.HomesMended = m.Totals.HomesMended || page.Last
}

func (m *Machine) misfiled(a *account) bool {
	return a.Place.Home != 0 && m.hosts.ByID(a.Place.Home).Name != a.Identity.Host
}

func (b *ban) unnamed() bool { return b.WithHost && len(b.Hosts) == 0 }

// nameTakedown prefers a host that is still banned: that of the account's row, or else that of its
// last commit, since none is relayed after a takedown.
func (m *Machine) nameTakedown(a open) {
	if !a.Ban.unnamed() {
		return
	}
	name := a.Identity.Host
	for _, id := range []model.HostID{a.Seen.LastCommit.Host, a.Place.Home} {
		if h := m.hosts.ByID(id); h != nil && (h.Banned || name == "") {
			name = h.Name
		}
	}
	if name != "" {
		m.change(a).Ban.Hosts = []string{name}
	}
}

// Unmended looks through the accounts after a DID, and returns where to go on from.
func (q Queries) Unmended(after string) (page Mending, next string, err error) {
	next, err = q.scan(after, func(did string, a *account) bool {
		q.m.Mu.RLock()
		defer q.m.Mu.RUnlock()
		if q.m.misfiled(a) || a.Ban.unnamed() {
			page.DIDs = append(page.DIDs, did)
		}
		return len(page.DIDs) < control.MaxPage
	})
	page.Last = next == ""
	return page, next, err
}
