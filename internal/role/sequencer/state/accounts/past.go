package accounts

import (
	"cmp"

	"driftwood.example/driftwood/internal/cluster/model"
)

// The directory's changes to an account with no row are dropped, so its first lookup brings its past. A mirror has
// rows with no lookup. Those whose past may hold a return that it has not dated are untraced, and get one all the same.

// lacksPast reports a row that has not followed the account's operations up to now.
func (m *Machine) lacksPast(a open) bool {
	return a.Resolved == 0 || m.Totals.Import.Hides(a.Resolved)
}

// noteImportedMove keeps only the trail and the date of its page, in Unix milliseconds.
func (a *account) noteImportedMove(was model.Identity, by int64) {
	if was.Exists() {
		a.Earlier, a.LeftKeys = a.Earlier.With(was.Host), a.LeftKeys.With(string(was.Key[:]))
	}
	a.Untraced = a.Identity.Exists() && a.Earlier.Has(a.Identity.Host)
	if len(a.Earlier) > 0 && by != 0 {
		a.Move.Since = revAtMilli(by)
	}
}

// notePast follows the change that it came with.
func (m *Machine) notePast(a open, past *model.Past, established bool) {
	if a.Untraced && !past.Unknown() && m.Reached(model.Version9) { // an import shows any recent operation as a round trip
		m.change(a).Earlier, a.Established = nil, established
		if len(past.Hosts) == 0 || a.Place.Home == 0 && !a.known() {
			a.Move = move{Tombstoned: a.Move.Tombstoned}
		}
	}
	m.change(a).Untraced = false
	a.Earlier = past.Hosts.Then(a.Earlier)
	returns := a.Identity.Exists() && past.Hosts.Has(a.Identity.Host)
	m.datePast(a, past, returns)
	if returns {
		m.noteReturn(a)
		a.Move.Since, a.Move.Dated = revAt(m.At), false
		m.dateMove(a, past.Since)
		if past.Unknown() && m.Reached(model.Version7) {
			if !a.Move.Dated { // nothing shows a move, so no answer can be from before one
				a.Move.Since = 0
			}
			m.presumeActivation(a)
		}
		if !m.isLongAfterMove(a, m.At) {
			m.ask(a, "it has been at another host")
		}
	} else if len(past.Hosts) > 0 && m.Reached(model.Version7) {
		a.Move.Since = cmp.Or(a.Move.Since, revAt(m.At))
		m.dateMove(a, past.Since)
	}
}
