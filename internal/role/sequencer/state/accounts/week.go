package accounts

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A doubt about a move ends with the week that follows it. An event that is dated later is treated as any other account's,
// which trusts its host's clock to within that week. It vouches for no earlier event. This needs Version9.

// Logs are replayed by doubtLasts, so it must not change.
const doubtLasts = 7 * 24 * time.Hour

// movedBy is a moment that the account's latest move does not follow, or 0 if there has been none.
func (m *Machine) movedBy(a open) tid.TID {
	switch {
	case a.Move.Since != 0 || !a.hasMoved() && !a.Move.Returned:
		return a.Move.Since
	case !m.Totals.Import.Stamped(a.Resolved): // it has no audit log, or that has failed
		return revAt(time.Unix(a.Resolved, 0))
	default: // an import before Version9 kept no dates
		return revAt(time.Unix(m.Totals.Import.Done, 0))
	}
}

// isLongAfterMove takes an event's date.
func (m *Machine) isLongAfterMove(a open, date time.Time) bool {
	moved := m.movedBy(a)
	return moved != 0 && date.Sub(moved.Time()) > doubtLasts && date.Sub(m.At) <= clockError && m.Reached(model.Version9)
}

// outlastsDoubt reports a commit that needs no head. It keeps any other within the revs that do.
func (m *Machine) outlastsDoubt(a open, rev tid.TID) bool {
	switch v := &a.Move; {
	case !m.isLongAfterMove(a, rev.Time()):
		if v.Until != 0 {
			m.change(a).Move.Until = max(v.Until, rev)
		}
		return false
	case v.Until == 0 && a.doubts(a.Parked.Rev):
		m.change(a).Move.Until = a.Parked.Rev
	case v.Until == 0:
		m.change(a).Move.Until = 1
	}
	return rev > a.Move.Until
}

// holdsUpLater reports parked commits that are not in doubt, behind some that are.
func (a *account) holdsUpLater() bool { return a.needsHead(a.Parked.Rev) && !a.doubts(a.Parked.Rev) }

// cutOffDoubted is for when no head will come. The commits in doubt then give way to those that are not.
func (m *Machine) cutOffDoubted(a open) {
	l := lineage{named: namedHead{Head: model.Head{Rev: a.Move.Until}}}
	m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool {
		if a.doubts(p.Claim.Head.Rev) {
			l.cutOff = append(l.cutOff, p)
		} else {
			l.sure = append(l.sure, p)
		}
		return true
	})
	m.vouch(a, &l)
}
