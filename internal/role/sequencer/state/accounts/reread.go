package accounts

import (
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
)

// A parked commit can lose its place to a bound, and its bytes to a restore, a lack of room or stores that are down.
// Its host probably still has it, so that stream is read again from there, once, before a #sync stands in for it.

// farthestBack bounds, in seqs, what a host's other accounts wait for meanwhile.
const farthestBack = 100_000

// mislaid is the first such commit of an account.
type mislaid struct {
	Rev   tid.TID
	Epoch uint32
	Seq   int64
	// Reread is the rev up to which commits have had their second reading.
	Reread tid.TID
}

// mislay drops the first parked commit.
func (m *Machine) mislay(a open, first *parkedCommit) {
	m.noteMislaid(a, &first.Claim)
	m.take(a, first)
}

// noteMislaid leaves out a #sync, for which the relay's own does as well.
func (m *Machine) noteMislaid(a open, c *model.Claim) {
	l, told := &m.change(a).Parked.Mislaid, a.Told.Head.Rev
	if c.Kind == model.ClaimCommit && c.Head.Rev > max(told, l.Reread) && (l.Rev <= told || c.Head.Rev < l.Rev) {
		l.Rev, l.Epoch, l.Seq = c.Head.Rev, c.Epoch, c.HostSeq
	}
}

// readAgain reports whether the account's host has been set back, to bring a mislaid commit again.
func (m *Machine) readAgain(a open) bool {
	if p := m.nextParked(a); p != nil && !m.readable(p) {
		if id := p.At.Location.Extent; m.storage.Missing(id) || !m.storage.Row(id).Unconfirmed() {
			m.noteMislaid(a, &p.Claim)
		}
	}
	l, h := a.Parked.Mislaid, m.hosts.ByID(a.Place.Home)
	if l.Rev <= a.Told.Head.Rev {
		return m.seekUnread(a, h)
	}
	m.change(a).Parked.Mislaid = mislaid{Reread: a.Parked.Rev}
	if !m.canGoBack(h, l.Epoch, l.Seq) {
		return false
	}
	m.hosts.GoBackFor(h, l.Seq, l.Rev)
	return true
}

// canGoBack takes a later epoch for the same numbering, unless the cursor is lower or a backlog has been dropped.
func (m *Machine) canGoBack(h *hosts.Row, epoch uint32, seq int64) bool {
	goesOn := m.Reached(model.Version7) && epoch >= h.Dropped && (seq <= h.Position.Cursor || epoch > h.Position.Epoch)
	return seq > 0 && (epoch == h.Position.Epoch || goesOn) && h.Position.Cursor-seq <= farthestBack
}

// unread is an account's first commit that waited for the directory, and that ingest had no room to set aside or no second connection to read.
// Or it was parked when the account left.
type unread struct {
	At sighting
	// TriedBelow is set once the host has been set back for it, to just above the account's head.
	TriedBelow tid.TID
}

// hasUnread reports that no later commit of that host has been relayed.
func (a *account) hasUnread() bool {
	at, last := a.Unread.At, a.Seen.LastCommit
	return at.Host != 0 && (last.Host != at.Host || last.Epoch < at.Epoch || last.Epoch == at.Epoch && last.Seq < at.Seq)
}

// noteUnread keeps the first place, and lets no stranger displace one at the account's own host.
func (m *Machine) noteUnread(a open, c *model.Claim) {
	at := a.Unread.At
	stands := a.hasUnread() && (at.Host == c.Host && at.Seq <= c.HostSeq && m.canGoBack(m.hosts.ByID(c.Host), at.Epoch, at.Seq) ||
		at.Host != c.Host && at.Host == a.Place.Home)
	if a.Resolved != 0 && !stands {
		m.change(a).Unread.At = sightingOf(c)
	}
}

// leaveUnread comes before a move drops the parked commits. The account may return.
func (m *Machine) leaveUnread(a open) {
	if m.Reached(model.Version7) {
		m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool { m.noteUnread(a, &p.Claim); return true })
	}
}

// maySeekUnread allows one reading for each head.
func (m *Machine) maySeekUnread(a open) bool {
	at := a.Unread.At
	return a.hasUnread() && at.Host == a.Place.Home && a.Told.Head.Rev >= a.Unread.TriedBelow && m.canGoBack(m.hosts.ByID(at.Host), at.Epoch, at.Seq)
}

// awaitsReading reports that a second reading may yet close the account's gap, so that only a resync may pass over it.
func (m *Machine) awaitsReading(a open) bool {
	l := &a.Parked.Mislaid
	return m.maySeekUnread(a) || max(l.Rev, l.Reread) > a.Told.Head.Rev && m.Reached(model.Version7)
}

func (m *Machine) seekUnread(a open, h *hosts.Row) bool {
	at := a.Unread.At
	if !m.maySeekUnread(a) {
		return false
	}
	m.change(a).Unread, a.Parked.Mislaid.Reread = unread{TriedBelow: a.Told.Head.Rev + 1}, max(a.Parked.Mislaid.Reread, a.Parked.Rev)
	m.hosts.GoBackFor(h, at.Seq, 0)
	return true
}
