package state

import (
	"errors"
	"slices"
	"sort"
	"time"

	"driftwood.example/driftwood/internal/codec"
	"driftwood.example/driftwood/internal/control"
	"driftwood.example/driftwood/internal/model"
)

const (
	tailRecords = 8192
	// pinLimit is how long past retention parked commits keep an extent. After
	// that their accounts are resynced instead.
	pinLimit = time.Hour
)

// sequence gives the next seq to a stored event.
func (m *Machine) sequence(at spot) model.Seq {
	m.totals.Head++
	e := m.extents[at.Location.Extent]
	e.LastSeq, e.Used = m.totals.Head, m.totals.Now
	m.dirty.extents[e.ID] = true
	if r := &m.growing; r.Count > 0 && r.Location == at.Location && r.Skip+r.Count == at.Index {
		r.Count++
	} else {
		m.startRecord(model.OrderRecord{Skip: at.Index, Location: at.Location})
	}
	return m.totals.Head
}

// sequenceOwn gives the next seq to an event that the relay wrote itself.
func (m *Machine) sequenceOwn(event model.Payload) model.Seq {
	m.totals.Head++
	m.startRecord(model.OrderRecord{Inline: event})
	return m.totals.Head
}

func (m *Machine) startRecord(r model.OrderRecord) {
	m.endRecord()
	r.First, r.Count, r.Time = m.totals.Head, 1, m.totals.Now
	m.growing = r
}

// endRecord stores the record that has been growing. None outlives its command.
func (m *Machine) endRecord() {
	if m.growing.Count == 0 {
		return
	}
	m.write.Blind.Set(orderTable.byNumber(uint64(m.growing.Last())), codec.Marshal(&m.growing))
	if len(m.tail) >= tailRecords {
		m.tail = slices.Clone(m.tail[tailRecords/2:])
	}
	m.tail, m.growing = append(m.tail, m.growing), model.OrderRecord{}
}

// dropRecords deletes the order records through a seq, which ends one of them.
func (m *Machine) dropRecords(through model.Seq) {
	if from := m.totals.SealedThrough; through > from {
		m.write.Blind.DeleteRange(orderTable.byNumber(uint64(from+1)), orderTable.byNumber(uint64(through+1)))
		m.totals.SealedThrough = through
	}
}

// sealOrder swaps order records for a durable copy in the stores.
func (m *Machine) sealOrder(chunk *Chunk) error {
	defer func() { m.totals.OrderExtents = m.sealBelow(m.totals.OrderExtents, m.totals.LastExtent+1) }()
	if chunk.Last == 0 {
		return nil
	}
	if !slices.Contains(m.totals.OrderExtents, chunk.Location.Extent) || chunk.Last <= m.totals.SealedThrough {
		return errors.New("the order records were sealed or trimmed meanwhile")
	}
	m.extend(chunk.Location).LastSeq = chunk.Last
	m.write.Visible.Set(chunkTable.byNumber(uint64(chunk.Last)), codec.Marshal(chunk))
	m.dropRecords(chunk.Last)
	return nil
}

func (m *Machine) tick(t *Tick) {
	m.totals.Now += t.Elapsed
	m.expireFed(m.totals.Now - t.Elapsed)
	if t.Trim > m.totals.Trimmed {
		m.check(eachRow(m.write.Reader, chunkTable.key(), number(uint64(m.totals.Trimmed)), func(_ []byte, chunk *Chunk) bool {
			if chunk.Last <= t.Trim {
				m.write.Visible.Delete(chunkTable.byNumber(uint64(chunk.Last)))
			}
			return chunk.Last < t.Trim
		}))
		m.totals.Trimmed = t.Trim
		m.dropRecords(t.Trim)
	}
	for _, e := range m.extents {
		pinned := e.Pins > 0 && m.totals.Now-e.Used < t.Retention+pinLimit
		if e.Sealed && e.LastSeq <= m.totals.Trimmed && !pinned {
			m.deleteExtent(e.ID)
		} else {
			m.dropSurplus(e)
		}
	}
}

// Order returns up to limit records, from the one that holds the first seq above
// after. If those have been moved to the stores it returns their chunk instead.
// Below Bounds.Trimmed it returns neither.
func (m *Machine) Order(after model.Seq, limit int) (bounds control.Bounds, records []model.OrderRecord, chunk *Chunk, err error) {
	m.mu.RLock()
	bounds, records, ok := m.recentOrder(after, limit)
	m.mu.RUnlock()
	if ok {
		return bounds, records, nil, nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	bounds, records, ok = m.recentOrder(after, limit)
	switch err = m.endWrite(); {
	case ok || err != nil:
	case after < m.totals.SealedThrough:
		err = eachRow(m.db.Reader, chunkTable.key(), number(uint64(after+1)), func(_ []byte, c *Chunk) bool {
			chunk = c
			return false
		})
	default:
		err = eachRow(m.db.Reader, orderTable.key(), number(uint64(after+1)), func(_ []byte, r *model.OrderRecord) bool {
			records = append(records, *r)
			return len(records) < limit
		})
	}
	return bounds, records, chunk, err
}

// recentOrder answers for Order where that needs no read from the store.
func (m *Machine) recentOrder(after model.Seq, limit int) (bounds control.Bounds, records []model.OrderRecord, ok bool) {
	switch bounds = m.bounds(); {
	case after < bounds.Trimmed || after >= bounds.Head:
		return bounds, nil, true
	case len(m.tail) > 0 && after >= m.tail[0].First-1:
		return bounds, RecordsAfter(m.tail, after, limit), true
	}
	return bounds, nil, false
}

// RecordsAfter returns up to limit of the records, from the one that holds the first seq above after.
func RecordsAfter(records []model.OrderRecord, after model.Seq, limit int) []model.OrderRecord {
	records = records[sort.Search(len(records), func(i int) bool { return records[i].Last() > after }):]
	return slices.Clip(records[:min(limit, len(records))])
}
