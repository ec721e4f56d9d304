package accounts

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// A commit behind a gap shows that its account is behind, whether or not a check has reached it. This needs Version9.

// gapPatience is how long the head may stand before consumers are told. Logs are replayed by it, so it must not change.
const gapPatience = 2 * time.Minute

// seemsInStep reports an account with later commits parked, of which consumers know nothing. One in doubt may have only strays.
func (a *account) seemsInStep() bool {
	return a.Parked.Count > 0 && a.Parked.Rev > a.Told.Head.Rev && a.flows() && a.listable() && !a.isInDoubt() && a.Seen.Course == following
}

// watchGap starts the account's clock, or stops it.
func (m *Machine) watchGap(a open) {
	switch waits := a.seemsInStep(); {
	case waits && a.Overdue == 0 && m.Reached(model.Version9):
		m.change(a).Overdue = m.Totals.Now + gapPatience
		m.schedule(ledger.Overdue, a, a.Overdue)
	case !waits && a.Overdue != 0:
		m.change(a).Overdue = 0
	}
}

// restartGapClock follows a new head. The timer that is set finds the new time.
func (m *Machine) restartGapClock(a open) {
	if a.Overdue != 0 {
		m.change(a).Overdue = m.Totals.Now + gapPatience
	}
}

// tellOfGaps runs at each tick.
func (m *Machine) tellOfGaps() {
	m.eachDue(ledger.Overdue, func(a open) {
		switch {
		case a.Overdue == 0:
		case a.Overdue > m.Totals.Now:
			m.schedule(ledger.Overdue, a, a.Overdue)
		default:
			m.change(a).Overdue = 0
			if p := m.firstParked(a); p != nil && p.Fenced { // a disputed one may be a stranger's
				m.stall(a)
			}
			m.settle(a)
		}
	})
}
