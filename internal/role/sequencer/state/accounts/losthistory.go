package accounts

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// A head keeps a redacted commit from going out again. But a state that has gone back has an older head than
// consumers had, and may not have read the host again yet. So a redaction covers all that is dated before the last jump.

// RedactLost follows an operator's redaction, and returns the last rev that it covers of an account.
func (m *Machine) RedactLost(did string) tid.TID {
	// A seq can be years ahead of the time.
	a, jumped := m.account(did), time.UnixMicro(min(model.SeqEpoch+m.Totals.History.Seq, m.At.UnixMicro()))
	if !m.Reached(model.Version9) || len(m.Totals.Jumps) == 0 && m.Totals.Setback.Seq == 0 {
		return a.Told.Head.Rev
	}
	// Revs that are a counter say nothing of the time, and all later ones would be covered too.
	if isDated := !a.hasHead() || a.Told.Head.Rev.Time().Year() >= firstYear; isDated && tid.At(jumped) > max(a.Told.Head.Rev, a.Told.Redacted) {
		m.change(a).Told.Redacted = tid.At(jumped)
	}
	m.redactIdentities(did, jumped)
	return max(a.Told.Head.Rev, a.Told.Redacted)
}

// EndRedactedLost follows a finding. Once consumers have the host's own head, that covers all that a lost history
// can have relayed. So no wrong clock holds an account back for longer. A bound is told from a rev by its clock id.
func (m *Machine) EndRedactedLost(f *model.Finding) {
	if !m.Reached(model.Version9) || f.Kind != model.InStep && f.Kind != model.Resynced {
		return
	}
	a := m.account(f.Basis.DID)
	if bound := a.Told.Redacted; bound != 0 && bound == tid.At(bound.Time()) && a.hasHead() && !a.barred() && a.Seen.Question == 0 {
		m.change(a).Told.Redacted = 0
	}
}

// firstYear is before any repository was made.
const firstYear = 2020

func (m *Machine) redactIdentities(did string, through time.Time) {
	if m.Reached(model.Version9) && through.UnixMicro() > m.redactedTo(did) {
		m.Write.Visible.Set(ledger.RedactedTo.ByName(did), codec.Marshal(through.UnixMicro()))
	}
}

func (m *Machine) redactedTo(did string) (micros int64) {
	m.Check(m.Write.Get(ledger.RedactedTo.ByName(did), ledger.Into(&micros)))
	return micros
}

// isRedactedIdentity reads nothing for one that is dated since the last jump, as nearly all are.
func (m *Machine) isRedactedIdentity(a open, c *model.Claim) bool {
	return c.Time != 0 && c.Time <= model.SeqEpoch+m.Totals.History.Seq && c.Time <= m.redactedTo(a.did)
}
