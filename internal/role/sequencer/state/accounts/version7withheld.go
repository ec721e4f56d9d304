package accounts

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
)

// Only the logs of Version7 need this file. There a reversal named the revs that its takedown had kept from the feed,
// and a state that had gone back refused them again. The spans that a row still has end at its account's next #sync.

func (m *Machine) tracksWithheld() bool {
	return m.Reached(model.Version7) && !m.Reached(model.Version8)
}

// noteWithheld takes the unchecked rev of a refused commit from the account's own host. One that was taken down before its
// first lookup has none, so any host is believed of it, but only of the past.
func (m *Machine) noteWithheld(h *hosts.Row, a open, c *model.Claim) {
	if !a.Ban.TakenDown || !m.tracksWithheld() {
		return
	}
	rev := max(c.Head.Rev, c.Since) // a refusal may stand for several
	if a.Resolved == 0 {
		rev = min(rev, revAt(m.At.Add(time.Second)))
	} else if a.Identity.Host != h.Name || !m.isPossible(rev) {
		return
	}
	if rev > a.Ban.Withheld {
		m.change(a).Ban.Withheld = rev
	}
}

func (m *Machine) isPossible(rev tid.TID) bool { return rev <= revAt(m.At.Add(clockError)) }

// Withheld returns the revs that a standing takedown has kept from the feed. What is parked came before it.
func (m *Machine) Withheld(did string) (_ model.RevSpan, some bool) {
	if !m.tracksWithheld() {
		return model.RevSpan{}, false
	}
	a := m.account(did)
	revs := model.RevSpan{After: max(a.Told.Head.Rev, a.Parked.Rev), Last: a.Ban.Withheld}
	if revs.Last == 0 && m.isPossible(a.Seen.Refused) { // all that an earlier version has noted
		revs.Last = a.Seen.Refused
	}
	return revs, a.Ban.TakenDown && revs.After < revs.Last
}

// WithholdAgain takes what Withheld gave in a history that was lost.
func (m *Machine) WithholdAgain(did string, revs model.RevSpan) {
	if !m.tracksWithheld() {
		return
	}
	if a := m.account(did); revs.Last > a.Told.Head.Rev {
		m.change(a).Told.Withheld = append(slices.Clip(a.Told.Withheld), revs)
	}
}

func (t *told) spans(rev tid.TID) bool {
	return slices.ContainsFunc(t.Withheld, func(revs model.RevSpan) bool { return revs.Has(rev) })
}

func (t *told) forgetSpans() {
	t.Withheld = slices.DeleteFunc(t.Withheld, func(revs model.RevSpan) bool { return revs.Last <= t.Head.Rev })
}
