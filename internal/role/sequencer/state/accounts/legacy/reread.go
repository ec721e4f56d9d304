package legacy

import (
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A parked commit can lose its place to a bound, and its bytes to a restore or a lack of room. Its host
// probably still has it, so that stream is read again from there, once, before a #sync stands in for it.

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

func (l *mislaid) pack(p *codec.Packer) {
	codec.Number(p, &l.Rev)
	codec.Number(p, &l.Epoch)
	codec.Number(p, &l.Seq)
	codec.Number(p, &l.Reread)
}

func (m *Machine) noteMislaid(a open, c *model.Claim) {
	l := &a.Mislaid
	if m.Reached(model.Version5) && c.Head.Rev > max(a.Head.Rev, l.Reread) && (l.Rev <= a.Head.Rev || c.Head.Rev < l.Rev) {
		m.change(a)
		l.Rev, l.Epoch, l.Seq = c.Head.Rev, c.Epoch, c.HostSeq
	}
}

// readAgain reports whether the account's host has been set back, to bring a mislaid commit again.
func (m *Machine) readAgain(a open) bool {
	if !m.Reached(model.Version5) {
		return false
	}
	if p := m.firstParked(a, a.ParkedFrom); p != nil && m.storage.Missing(p.At.Location.Extent) {
		m.noteMislaid(a, &p.Claim)
	}
	l, h := a.Mislaid, m.hosts.ByID(a.Home)
	if l.Rev <= a.Head.Rev {
		return false
	}
	m.change(a).Mislaid = mislaid{Reread: a.ParkedRev}
	if l.Seq <= 0 || l.Epoch != h.Position.Epoch || h.Position.Cursor-l.Seq > farthestBack {
		return false
	}
	// The cursor may be further back already, for another account, or for an event that its reader has gone past.
	m.hosts.ReadAgain(h, min(l.Seq, h.Position.Cursor+1))
	return true
}
