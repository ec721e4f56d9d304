package accounts

import (
	"encoding/binary"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// The directory's operator can remove an operation, and its feed does not say so. So each change of an account's host or key
// is listed, for the leader to read its audit log again. No rule reads these rows. They need Version8.

// AmendmentsKept is how long a change stays listed.
const AmendmentsKept = 2 * model.ReplayWindow

// Amendment is a change of an account's host or key, at a log time.
type Amendment struct {
	At  time.Duration
	DID string
}

func (m *Machine) listAmendment(a open) {
	if m.Reached(model.Version8) && strings.HasPrefix(a.did, "did:plc:") {
		m.Write.Blind.Set(append(ledger.Amendments.ByNumber(uint64(m.Totals.Now)), a.did...), nil)
	}
}

func (m *Machine) expireAmendments() {
	if oldest := m.Totals.Now - AmendmentsKept; oldest > 0 && m.Reached(model.Version8) {
		m.Write.Blind.DeleteRange(ledger.Amendments.Key(), ledger.Amendments.ByNumber(uint64(oldest)))
	}
}

// AmendmentAfter returns the one that is listed next, or nil.
func (q Queries) AmendmentAfter(last Amendment) (next *Amendment, err error) {
	if err := q.m.Flush(); err != nil {
		return nil, err
	}
	at := ledger.Number(uint64(last.At))
	err = q.m.DB.Scan(ledger.Amendments.Key(), justAfter(string(at)+last.DID), func(key, _ []byte) (bool, error) {
		next = &Amendment{At: time.Duration(binary.BigEndian.Uint64(key)), DID: string(key[len(at):])}
		return false, nil
	})
	return next, err
}
