package storage

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// This file has what only the data of earlier releases needs.

// Shedding takes a store's copies of kept files. Only logs from before Version8 have it.
type Shedding struct {
	Store   model.NodeID
	Extents []model.ExtentID
}

func (m *Machine) shed(s *Shedding) {
	for _, id := range s.Extents {
		if e := m.extents[id]; e != nil && len(e.Whole) > 1 && slices.Contains(e.Whole, s.Store) {
			e.Stores, e.Whole = model.Without(e.Holders(), s.Store), model.Without(e.Whole, s.Store)
			e.Shed = append(slices.Clip(e.Shed), s.Store)
			m.changeExtent(e)
		}
	}
}

// Gaps finds where the seq has jumped among the kept events, which the first release did not
// record. The stores may not be up yet, so in a chunk it finds only the middle of a long jump.
func (q Queries) Gaps() (gaps []model.Jump, err error) {
	const page, chunkEvents = 4096, 1 << 24 // far more than a chunk has
	skip := func(after, next model.Seq) {
		if next > after+1 {
			gaps = append(gaps, model.Jump{After: after, Next: next})
		}
	}
	for after := model.Seq(0); ; {
		bounds, records, chunk, err := q.Order(after, page)
		switch {
		case err != nil:
			return nil, err
		case chunk != nil:
			skip(after+chunkEvents, chunk.Last-chunkEvents)
			after = chunk.Last
		case after < bounds.Trimmed:
			after = bounds.Trimmed
		case len(records) == 0:
			skip(after, bounds.Head+1)
			return gaps, nil
		}
		for i := range records {
			skip(after, records[i].First)
			after = records[i].Last()
		}
		if len(records) > 0 && after >= bounds.Head {
			return gaps, nil
		}
	}
}

// UpgradeKept comes with the move to Version7.
func (m *Machine) UpgradeKept() {
	if len(m.kept.Scopes) > 0 {
		m.kept.Upgraded = m.Totals.NextMicros - 1
		m.storeKept()
	}
}

// pinGrace is how long parked commits keep an extent that may hold redacted events, before
// Version5. After that their accounts are resynced instead. From Version5 on the leader moves them.
const pinGrace = time.Minute

// overridesPins reports whether an extent must go for a redaction's sake.
func (m *Machine) overridesPins(e *Row, retention time.Duration) bool {
	return !m.Reached(model.Version5) && e.ID <= m.Totals.RedactedExtents && m.Totals.Now-m.Totals.RedactedAt >= min(pinGrace, retention)
}

// Chunk is a run of order records that a leader before Version3 moved to the stores. Sealing one
// closes the extents that were opened for it, which is all that the zero value does.
type Chunk struct {
	Last      model.Seq
	Time      time.Duration // of its last record
	EndMicros int64         `cbor:",omitempty"` // just above the time of its last op; 0 in Version1
	Location  model.Location
}

// SealOrder swaps order records for a durable copy in the stores. Only a leader before Version3 asks for that.
func (m *Machine) SealOrder(chunk *Chunk) error {
	defer func() { m.Totals.OrderExtents = m.SealBelow(m.Totals.OrderExtents, m.Totals.LastExtent+1) }()
	if chunk.Last == 0 {
		return nil
	}
	if !slices.Contains(m.Totals.OrderExtents, chunk.Location.Extent) || chunk.Last <= m.Totals.SealedThrough {
		return errors.New("the order records were sealed or trimmed meanwhile")
	}
	m.Extend(chunk.Location).LastSeq = chunk.Last
	m.Write.Visible.Set(ledger.Chunks.ByNumber(uint64(chunk.Last)), codec.Marshal(chunk))
	m.dropRecords(chunk.Last)
	return nil
}

// SpaceOps keeps all later ops model.OpSpacing apart.
func (m *Machine) SpaceOps() {
	t := &m.Totals
	t.Dating.SpacedFrom = model.SpacedFrom(t.Head + 1)
	if t.NextMicros > 0 {
		t.NextMicros += model.OpSpacing - 1
	}
}

// DateUntimed fixes the times of the events that were sequenced before the upgrade.
func (m *Machine) DateUntimed(gaps []model.Jump, nodes []model.Node) {
	t := &m.Totals
	if t.Head > t.Trimmed {
		var retention time.Duration
		for _, n := range nodes {
			retention = max(retention, n.Retention)
		}
		t.NextMicros = m.At.UnixMicro()
		t.Dating = model.Dating{Last: t.Head, End: t.NextMicros, Gaps: gaps}
		t.Dating.Spacing = max(min(t.Now, retention).Microseconds()/max(t.Dating.CountFrom(t.Trimmed+1), 1), event.MaxOps)
	}
	if t.Trimmed > 0 {
		t.TrimmedMicros = cmp.Or(t.Dating.EndMicros(t.Trimmed), m.At.UnixMicro())
	}
}
