package state

import (
	"encoding/binary"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// UsagePage is a day's usage. The state does not decode it, since that would hold up the feed.
type UsagePage struct {
	Day  model.Day
	Data []byte
}

// saveUsage keeps the pages in a ring, so each writes over one that has expired.
func (m *Machine) saveUsage(page *UsagePage) {
	m.ledger.Write.Blind.Set(usageKey(page.Day), append(ledger.Number(uint64(page.Day)), page.Data...))
}

func usageKey(day model.Day) []byte { return ledger.Usage.ByNumber(uint64(day) % model.UsageDays) }

// Usage returns the data of a day's page, or nil.
func (m *Machine) Usage(day model.Day) (data []byte, err error) {
	if err := m.ledger.Flush(); err != nil {
		return nil, err
	}
	err = m.ledger.DB.Get(usageKey(day), func(row []byte) error {
		if binary.BigEndian.Uint64(row) == uint64(day) {
			data = slices.Clone(row[8:])
		}
		return nil
	})
	return data, err
}
