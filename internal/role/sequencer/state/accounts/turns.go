package accounts

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// turn is an account's wait for the next reading of a host that rests. Its check waits too, since it could only ask for that again.
type turn struct {
	Host model.HostID
	Due  time.Duration // log time
}

func (a *account) awaitsTurn() bool { return a.Turn.Host != 0 && a.Turn.Host == a.Place.Home }

// waitForTurn reports that the host cannot be set back yet.
func (m *Machine) waitForTurn(a open, h *hosts.Row) bool {
	due := m.Totals.Now
	if a.awaitsTurn() {
		due = a.Turn.Due
	}
	next := turn{h.ID, h.RestsUntil(due)}
	waits := next.Due > m.Totals.Now
	if waits && next != a.Turn {
		m.giveTurn(a, next)
	}
	return waits
}

func (m *Machine) giveTurn(a open, t turn) {
	m.change(a).Turn = t
	m.schedule(ledger.Turns, a, t.Due)
}

// takeTurns runs at each tick.
func (m *Machine) takeTurns() {
	m.eachDue(ledger.Turns, func(a open) {
		if a.awaitsTurn() && a.flows() {
			m.readAgain(a)
		}
		if a.Turn.Due <= m.Totals.Now {
			m.change(a).Turn = turn{}
		}
		m.settle(a)
	})
}
