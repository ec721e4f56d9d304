package accounts

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Ingest follows only so many of a host's accounts. The shelved frames of the others are recalled when their account needs them:
// they become a run, which the host's reader takes up as it goes on. This needs Version9.

// recall reports that it has recalled the account's unread commits at its present host.
func (m *Machine) recall(a open) bool {
	u, h := a.unreadAt(a.Place.Home), m.hosts.ByID(a.Place.Home)
	if !u.Shelved || u.At.Seq == 0 || m.isRecalling(a) || !m.maySeekUnread(a) {
		return false
	}
	run := m.shelvedRun(h, a.did, u.At.Seq)
	if run.From != u.At.Seq { // it has expired
		u.Shelved = false
		m.setUnread(a, u)
		return false
	}
	m.noteSought(a, unread{At: sighting{Host: h.ID}, Rev: u.Rev, Shelved: true})
	m.Aside.Recall(h, run)
	return true
}

// isRecalling holds until the reader has heard. From then on it keeps the account's later events behind the recalled ones itself.
func (m *Machine) isRecalling(a open) bool {
	return a.unreadAt(a.Place.Home).Shelved && m.Aside.Recalling(m.hosts.ByID(a.Place.Home), a.did)
}

// hasComeBack reports a shelved status that ingest has kept behind the unread commits. It may have shelved one for other commits' sake.
func (m *Machine) hasComeBack(a open, c *model.Claim, how circumstances) bool {
	if m.isRecalling(a) {
		return m.isOnShelf(c) && m.Aside.Heard(m.hosts.ByID(c.Host), a.did, how.asides)
	}
	at := a.unreadAt(c.Host).At
	return m.isOnShelf(c) && (at.Seq == 0 || at.Seq > c.HostSeq)
}

// shelveBehindUnread keeps a status that waits for such commits, so that it comes back with them. With no room, the account's check makes up for it.
func (m *Machine) shelveBehindUnread(a open, c *model.Claim, at storage.Spot) {
	if h := m.hosts.ByID(c.Host); a.unreadAt(h.ID).Shelved && m.shelve(c, at) && m.isRecalling(a) {
		m.Aside.Recall(h, m.shelvedRun(h, a.did, c.HostSeq))
	}
}

// unshelveFailed makes room on the shelf, when a resync is about to pass over commits that have failed.
func (m *Machine) unshelveFailed(a open) {
	u := a.unreadAt(a.Place.Home)
	if !u.Shelved || !a.mustFail(u) {
		return
	}
	m.eachShelved(m.hosts.ByID(u.At.Host), a.did, u.At.Seq, func(p *parkedCommit) bool {
		rev := p.Claim.Head.Rev
		if rev != 0 && rev <= u.Rev {
			m.unshelve(p)
		}
		return rev < u.Rev
	})
	u.Shelved = false
	m.setUnread(a, u)
}
