package accounts

import (
	"bytes"
	"time"

	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// paidPerTick keeps a directory's backlog from holding up live events.
const paidPerTick = 2048

// PayOwed sends what no host has sent in time. An account that is taken down or held pays its identity once it is let through.
func (m *Machine) PayOwed() {
	m.eachDue(ledger.Owed, m.payIdentity)
	m.tellOfWithheld()
	m.retryStranded()
	m.takeTurns()
	m.tellOfGaps()
	m.expireShelved()
}

func (m *Machine) schedule(timers ledger.Table, a open, due time.Duration) {
	m.Write.Visible.Set(append(timers.ByNumber(uint64(due)), a.did...), nil)
}

func (m *Machine) eachDue(timers ledger.Table, visit func(open)) {
	var due [][]byte
	now := ledger.Number(uint64(m.Totals.Now))
	m.Check(m.Write.Scan(timers.Key(), nil, func(key, _ []byte) (bool, error) {
		isDue := bytes.Compare(key[:len(now)], now) <= 0
		if isDue {
			due = append(due, bytes.Clone(key))
		}
		return isDue && len(due) < paidPerTick, nil
	}))
	for _, key := range due {
		m.Write.Visible.Delete(append(timers.Key(), key...))
		visit(m.account(string(key[len(now):])))
	}
}
