package accounts

import (
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
)

// A parked commit can lose its place to a bound, and its bytes to a restore, a lack of room or stores that are down.
// Its host probably still has it, so that stream is read again from there, once, before a #sync stands in for it.

// farthestBack bounds, in seqs, what a host's other accounts wait for meanwhile.
// A host with at most fewAccounts has no bound: few wait there, and so many of its seqs are seldom as many events.
const farthestBack, fewAccounts = 100_000, 1000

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

// readAgain reports whether the account's host has been set back, or soon will be, to bring a mislaid commit again.
func (m *Machine) readAgain(a open) bool {
	if p := m.nextParked(a); p != nil && !m.readable(p) {
		id := p.At.Location.Extent
		aboutToGo := m.lost(p) && m.Reached(model.Version8)
		if aboutToGo || m.storage.Missing(id) || !m.storage.Row(id).Unconfirmed() {
			m.noteMislaid(a, &p.Claim)
		}
	}
	l, h := a.Parked.Mislaid, m.hosts.ByID(a.Place.Home)
	if l.Rev <= a.Told.Head.Rev {
		return m.seekUnread(a)
	}
	inReach := m.canGoBack(h, l.Epoch, l.Seq)
	if inReach && m.waitForTurn(a, h) {
		return true
	}
	m.change(a).Parked.Mislaid = mislaid{Reread: a.Parked.Rev}
	if inReach {
		m.hosts.GoBackFor(h, l.Seq, l.Rev)
	}
	return inReach
}

func (m *Machine) canGoBack(h *hosts.Row, epoch uint32, seq int64) bool {
	return m.isInStream(h, epoch, seq) && (h.Position.Cursor-seq <= farthestBack || m.Reached(model.Version7) && h.Accounts <= fewAccounts)
}

// isInStream takes a later epoch for the same numbering, unless the cursor is lower or a backlog has been dropped.
func (m *Machine) isInStream(h *hosts.Row, epoch uint32, seq int64) bool {
	goesOn := m.Reached(model.Version7) && epoch >= h.Dropped && (seq <= h.Position.Cursor || epoch > h.Position.Epoch)
	return seq > 0 && (epoch == h.Position.Epoch || goesOn)
}

// awaitsReading reports that a second reading may yet close the account's gap, so that only a resync may pass over it.
func (m *Machine) awaitsReading(a open) bool {
	l := &a.Parked.Mislaid
	return m.maySeekUnread(a) || max(l.Rev, l.Reread) > a.Told.Head.Rev && m.Reached(model.Version7)
}
