package accounts

import (
	"cmp"

	"driftwood.example/driftwood/internal/cluster/model"
)

// The directory's changes to an account with no row are dropped, so its first lookup brings its past. A mirror has
// rows with no lookup. Those whose past may hold a return that it has not dated are untraced, and get one all the same.

// lacksPast reports a row that has not followed the account's operations up to now.
func (m *Machine) lacksPast(a open) bool {
	return a.Resolved == 0 || a.Resolved == imported && m.Totals.Import.Done == 0
}

// noteImportedMove keeps only the trail, since the import has no dates.
func (a *account) noteImportedMove(was model.Identity) {
	if was.Exists() {
		a.Earlier, a.LeftKeys = a.Earlier.With(was.Host), a.LeftKeys.With(string(was.Key[:]))
	}
	a.Untraced = a.Identity.Exists() && a.Earlier.Has(a.Identity.Host)
}

// notePast follows the change that it came with.
func (m *Machine) notePast(a open, past *model.Past) {
	m.change(a).Untraced = false
	a.Earlier, a.LeftKeys = past.Hosts.Then(a.Earlier), past.Keys.Then(a.LeftKeys)
	left := revAtMilli(past.Left)
	if a.Move.Former == 0 && len(past.Hosts) > 0 {
		a.Move.FormerLeft = cmp.Or(left, 1)
	}
	if a.Identity.Exists() && past.Hosts.Has(a.Identity.Host) {
		m.noteReturn(a, left)
		a.Move.Since, a.Move.Dated = revAt(m.At), false
		if m.dateMove(a, past.Since); past.Unknown() && m.Reached(model.Version7) {
			a.Move.suspectOnly()
		}
		m.ask(a, "it has been at another host")
	} else if len(past.Hosts) > 0 && m.Reached(model.Version7) {
		a.Move.Since = cmp.Or(a.Move.Since, revAt(m.At))
		m.dateMove(a, past.Since)
	}
}

// suspectOnly is for a move that nothing shows. No host announces one that was not made, so only what is dated before the account's last operation is unsure.
func (v *move) suspectOnly() {
	if !v.Dated {
		v.Since = 0
	}
	v.Activation = activation{At: v.Since}
}
