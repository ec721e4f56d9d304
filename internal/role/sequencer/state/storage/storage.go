// Package storage is the part of the sequencer's state that says where events are: it gives
// them their seqs and times, and follows them through extents and segments until they expire.
package storage

import (
	"errors"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/catalog"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// Machine holds the extents, the order records and the segments. Its caller holds the ledger's lock.
type Machine struct {
	*ledger.Ledger
	// Node finds a member, or gives nil.
	Node func(model.NodeID) *model.Node
	// Members lists them all.
	Members func() []model.Node

	extents   map[model.ExtentID]*Row
	dirty     map[model.ExtentID]bool
	unfiled   []*Row
	segments  []model.Segment // by seq
	index     segmentIndex
	tail      []model.OrderRecord // the newest records, for live readers
	entryEnds []model.Seq         // the last seqs of the newest entries
	growing   model.OrderRecord
	kept      keeping
	replaced  replaced

	catalogMu sync.Mutex
	catalog   catalog.Catalog
}

// Queries read a machine. They are safe for concurrent use.
type Queries struct{ m *Machine }

// Row is an extent as it is stored.
type Row struct {
	model.Extent
	Recheck bool          `cbor:"Doubted,omitempty"` // it held parked commits when the seq jumped
	LastSeq model.Seq     // the newest event stored in it, or described by it
	Used    time.Duration // log time of its newest use
	Pins    int           // parked commits stored in it
	Shelved int           `cbor:",omitempty"` // the frames among them that are set aside
	Moved   bool          `cbor:",omitempty"` // the leader wrote it for such frames
	Segment bool          `cbor:",omitempty"` // it holds a segment, a kept file or a draft, and goes only with that

	filed   *catalog.Filing // nil until the catalog has it
	unfiled bool            // it has changed since
}

// New returns a machine that is to be given Node, and loaded.
func New(l *ledger.Ledger) (*Machine, Queries) {
	m := &Machine{Ledger: l, dirty: map[model.ExtentID]bool{}}
	return m, Queries{m}
}

// Load reads the extents and the segments from the store.
func (m *Machine) Load() error {
	m.extents, m.unfiled, m.segments, m.tail, m.entryEnds = map[model.ExtentID]*Row{}, nil, nil, nil, nil
	m.catalogMu.Lock()
	defer m.catalogMu.Unlock()
	m.index = newSegmentIndex()
	m.catalog.Clear()
	m.catalog.Issued = m.Totals.LastExtent + 1
	return errors.Join(
		ledger.EachRow(m.DB.Reader, ledger.Extents.Key(), nil, func(_ []byte, e *Row) bool { m.extents[e.ID] = e; m.file(e); return true }),
		ledger.EachRow(m.DB.Reader, ledger.Segments.Key(), nil, func(_ []byte, s *model.Segment) bool {
			m.segments = append(m.segments, *s)
			m.index.count(s, +1)
			return true
		}),
		m.loadKept(),
		m.loadReplaced(),
	)
}

// Store adds the changed extents to the write. Only now may the tail forget records, since the store is about to have them all.
func (m *Machine) Store() {
	const tailRecords = 8192
	ledger.StoreRows(m.Write.Blind, ledger.Extents, m.extents, m.dirty)
	if len(m.tail) >= tailRecords {
		m.tail = slices.Clone(m.tail[len(m.tail)-tailRecords/2:])
	}
}

// Row is nil for an extent that is gone. The caller must not modify it.
func (m *Machine) Row(id model.ExtentID) *Row { return m.extents[id] }

// changeExtent must be called whenever an extent's row changes, or is deleted.
func (m *Machine) changeExtent(e *Row) {
	if !e.unfiled {
		e.unfiled, m.dirty[e.ID] = true, true
		m.unfiled = append(m.unfiled, e)
	}
}

// FileChanges brings the catalog up to date.
func (m *Machine) FileChanges() {
	m.catalogMu.Lock()
	defer m.catalogMu.Unlock()
	for _, e := range m.unfiled {
		m.file(e)
	}
	m.catalog.Issued, m.unfiled = m.Totals.LastExtent+1, nil
}

func (m *Machine) file(e *Row) {
	old := e.filed
	e.filed, e.unfiled = nil, false
	if m.extents[e.ID] != nil {
		e.filed = &catalog.Filing{Extent: e.Extent, LastSeq: e.LastSeq, Segment: e.Segment}
	}
	m.catalog.File(old, e.filed)
}

// Catalog returns the newest catalog.
func (q Queries) Catalog() catalog.Catalog {
	q.m.catalogMu.Lock()
	defer q.m.catalogMu.Unlock()
	return q.m.catalog.Clone()
}
