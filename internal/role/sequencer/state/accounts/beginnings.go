package accounts

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/mst"
	"driftwood.example/driftwood/internal/cluster/model"
)

// beginsBehindAMiss reports an account's first commit that builds on records which the relay should have had: they were
// written since its host was added, and no list has shown them. Nothing else may show that the stream has left them out.
// Older records are no miss, so a new relay sends no #sync for those. This needs Version9.
func (m *Machine) beginsBehindAMiss(a open, c *model.Claim) bool {
	h := m.hosts.ByID(c.Host)
	if !m.Reached(model.Version9) || a.listable() || c.PrevData.IsZero() || c.PrevData == mst.EmptyRoot {
		return false
	}
	// That was another stream's to bring. The former host's clock dates the one, and the directory's the other.
	if a.hasMoved() && (model.IsCounter(c.Since) || a.Move.Since == 0 || c.Since.Time().Before(a.Move.Since.Time().Add(clockError))) {
		return false
	}
	// A whole list would have had the account if it had written before. That makes up for a fast clock, or a date that is only the commit's own.
	unlisted := h.Swept && !h.Partial
	switch {
	case c.Since != 0 && !model.IsCounter(c.Since):
		return c.Since.Time().After(h.Added.Add(clockError)) || unlisted && c.Since.Time().After(h.Added)
	case model.IsCounter(c.Head.Rev):
		return unlisted && time.UnixMicro(c.Time).After(h.Added)
	}
	return unlisted && c.Head.Rev.Time().After(h.Added)
}
