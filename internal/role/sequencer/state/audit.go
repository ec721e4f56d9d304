package state

import (
	"math"
	"strings"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// mostActsRead bounds the time that one page of a search takes.
const mostActsRead = 20 * control.MaxPage

// actKey puts the newest first.
func actKey(id model.ActID) []byte {
	return model.ActID{Micros: math.MaxInt64 - id.Micros, Random: id.Random}.Key()
}

func actRow(id model.ActID) []byte { return append(ledger.Acts.Key(), actKey(id)...) }

// recordAct follows a command that has succeeded. Several commands may bring one act.
func (m *Machine) recordAct(act *model.Act) {
	known := false
	m.ledger.Check(m.ledger.Write.Get(actRow(act.ActID), func([]byte) error { known = true; return nil }))
	if !known {
		m.storeAct(act)
		m.stampRuling(model.Ruling{Kind: model.RuledAct, Act: act})
	}
}

func (m *Machine) storeAct(act *model.Act) {
	m.ledger.Write.Visible.Set(actRow(act.ActID), codec.Marshal(act))
}

// HasAct reports whether the audit has a row.
func (m *Machine) HasAct(id model.ActID) (known bool, _ error) {
	if err := m.ledger.Flush(); err != nil {
		return false, err
	}
	err := m.ledger.DB.Get(actRow(id), func([]byte) error { known = true; return nil })
	return known, err
}

// Acts answers control.ListActs.
func (m *Machine) Acts(q *control.ActQuery) (page control.ActPage, err error) {
	if err := m.ledger.Flush(); err != nil {
		return page, err
	}
	var from []byte
	if q.Before != (model.ActID{}) {
		from = append(actKey(q.Before), 0)
	}
	read := 0
	err = ledger.EachRow(m.ledger.DB.Reader, ledger.Acts.Key(), from, func(_ []byte, act *model.Act) bool {
		if act.Micros < q.SinceMicros {
			return false
		}
		if (q.Actor == "" || act.Actor == q.Actor) && strings.Contains(act.Subject, q.Subject) {
			page.Acts = append(page.Acts, *act)
		}
		read++
		if len(page.Acts) < control.PageLimit(q.Limit) && read < mostActsRead {
			return true
		}
		page.Next = act.ActID
		return false
	})
	return page, err
}
