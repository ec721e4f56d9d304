package state

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// pinGrace is how long parked commits keep an extent that may hold redacted
// events. After that their accounts are resynced instead.
const pinGrace = time.Minute

// redact covers the accounts' events so far. The notice of each takedown comes after them.
func (m *Machine) redact(r model.Redaction) {
	t := &m.totals
	t.Redactions.Made, t.Redactions.Through = t.Redactions.Made+1, t.Head
	t.RedactedExtents, t.RedactedAt = t.LastExtent, t.Now
	r.Number, r.At, r.Through = t.Redactions.Made, m.at, t.Head
	m.write.Blind.Set(redactionTable.byNumber(r.Number), codec.Marshal(&r))
	for _, did := range r.DIDs {
		m.takeDown(did, true)
		a := m.account(did)
		m.oweSync(a)
		if a.Parked > 0 {
			m.dropParked(a)
		}
	}
}

// overridesPins reports whether an extent must go for a redaction's sake.
func (m *Machine) overridesPins(e *extentRow, retention time.Duration) bool {
	return e.ID <= m.totals.RedactedExtents && m.totals.Now-m.totals.RedactedAt >= min(pinGrace, retention)
}

// Redactions returns the next few after a number.
func (m *Machine) Redactions(after uint64) (page []model.Redaction, err error) {
	const pageAccounts = 20_000
	if err := m.flush(); err != nil {
		return nil, err
	}
	accounts := 0
	err = eachRow(m.db.Reader, redactionTable.key(), number(after+1), func(_ []byte, r *model.Redaction) bool {
		page, accounts = append(page, *r), accounts+len(r.DIDs)
		return accounts < pageAccounts
	})
	return page, err
}

// Unrewritten counts the extents up to an id that hold events as ingest wrote them, or order records.
func (c Catalog) Unrewritten(through model.ExtentID) (count int) {
	for _, s := range []extentList{openList, expiryList} {
		for e := range c.walk(s, 0, 1<<63) {
			if e.ID <= through && e.Length > 0 {
				count++
			}
		}
	}
	return count
}
