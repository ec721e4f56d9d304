package state

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

const tailRecords = 8192

// sequence gives the next seq to a stored event.
func (m *Machine) sequence(at spot) model.Seq {
	m.totals.Head++
	e := m.extents[at.Location.Extent]
	e.LastSeq, e.Used = m.totals.Head, m.totals.Now
	m.changeExtent(e)
	if r := &m.growing; r.Count > 0 && r.Location == at.Location && r.Skip+r.Count == at.Index {
		r.Count++
	} else {
		m.startRecord(model.OrderRecord{Skip: at.Index, Location: at.Location})
	}
	m.date(cmp.Or(at.Width, event.MaxOps))
	return m.totals.Head
}

// sequenceWithSince gives the next seq to a stored commit that lacks its since. It gets a record of its own.
func (m *Machine) sequenceWithSince(at spot, since tid.TID) {
	m.endRecord()
	m.sequence(at)
	m.growing.Since = since
	m.endRecord()
}

// sequenceOwn gives the next seq to an event that the relay wrote itself.
func (m *Machine) sequenceOwn(own model.Payload) model.Seq {
	m.totals.Head++
	m.startRecord(model.OrderRecord{Inline: own})
	m.date(1)
	return m.totals.Head
}

func (m *Machine) startRecord(r model.OrderRecord) {
	m.endRecord()
	r.First, r.Count, r.Time = m.totals.Head, 1, m.totals.Now
	m.growing = r
}

// date gives the newest event its time: the leader's, unless that would not rise.
func (m *Machine) date(width uint8) {
	if !m.upgraded() {
		return
	}
	t, r := &m.totals, &m.growing
	if r.Count == 1 {
		t.NextMicros = max(t.NextMicros, m.at.UnixMicro(), 1)
		r.Micros = t.NextMicros
	}
	if width > 1 {
		r.Widths = append(append(r.Widths, bytes.Repeat([]byte{1}, int(r.Count)-1-len(r.Widths))...), width)
	}
	t.NextMicros += int64(width)
}

// dateUntimed fixes the times of the events that were sequenced before the upgrade.
func (m *Machine) dateUntimed(gaps []model.Jump) {
	t := &m.totals
	if t.Head > t.Trimmed {
		var retention time.Duration
		for _, n := range m.nodes {
			retention = max(retention, n.Retention)
		}
		t.NextMicros = m.at.UnixMicro()
		t.Untimed = model.Untimed{Last: t.Head, End: t.NextMicros, Gaps: gaps}
		t.Untimed.Spacing = max(min(t.Now, retention).Microseconds()/max(t.Untimed.CountFrom(t.Trimmed+1), 1), event.MaxOps)
	}
	if t.Trimmed > 0 {
		t.TrimmedMicros = cmp.Or(t.Untimed.EndMicros(t.Trimmed), m.at.UnixMicro())
	}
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

// sealOrder swaps order records for a durable copy in the stores. Only a leader before Version3 asks for that.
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
	m.expireChanges(m.totals.Now - t.Elapsed)
	if t.Trim > m.totals.Trimmed {
		m.dropOrder(t.Trim)
		m.totals.Trimmed, m.totals.TrimmedMicros = t.Trim, max(m.totals.TrimmedMicros, t.TrimMicros)
		m.trimSegments()
	}
	m.tendDrafts()
	if t.SealIdle {
		m.sealIdle()
	}
	m.tendExtents(t)
}

// dropOrder deletes the order records through a seq, in the state and in chunks.
func (m *Machine) dropOrder(through model.Seq) {
	from := max(m.totals.Trimmed, m.totals.Rewritten)
	m.check(eachRow(m.write.Reader, chunkTable.key(), number(uint64(from)), func(_ []byte, chunk *Chunk) bool {
		if chunk.Last <= through {
			m.write.Visible.Delete(chunkTable.byNumber(uint64(chunk.Last)))
		}
		return chunk.Last < through
	}))
	m.dropRecords(through)
}
