package state

import (
	"encoding/binary"
	"errors"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
)

// load reads the tables that are kept in memory. Accounts and order records
// are not waited for, so it takes no longer with 15 M accounts than with none.
func (m *Machine) load() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	var version model.ClusterVersion
	if err := m.db.Get(versionTable.key(), into(&version)); err != nil {
		return err
	}
	if err := checkFormat(version); err != nil {
		return err
	}
	m.totals, m.policy, m.hosts, m.tail = totals{}, policy{}, nil, nil
	m.segments = nil
	m.census = hostCensus{}
	m.preloading.end()
	if err := m.cache.Reset(); err != nil {
		return err
	}
	m.preloading = m.preload()
	m.nodes, m.extents, m.byName = map[model.NodeID]*nodeRow{}, map[model.ExtentID]*extentRow{}, map[string]*hostRow{}
	err := errors.Join(
		m.db.Get(totalsTable.key(), into(&m.totals)),
		m.db.Get(policyTable.key(), into(&m.policy)),
		eachRow(m.db.Reader, nodeTable.key(), nil, func(_ []byte, n *nodeRow) bool { m.nodes[n.ID] = n; return true }),
		eachRow(m.db.Reader, extentTable.key(), nil, func(_ []byte, e *extentRow) bool { m.extents[e.ID] = e; return true }),
		eachRow(m.db.Reader, segmentTable.key(), nil, func(_ []byte, s *model.Segment) bool { m.segments = append(m.segments, *s); return true }),
		eachRow(m.db.Reader, hostTable.key(), nil, func(_ []byte, s *hostSettings) bool {
			m.indexHost(&hostRow{hostSettings: *s})
			return true
		}),
	)
	if err != nil {
		return err
	}
	err = eachRow(m.db.Reader, progressTable.key(), nil, func(id []byte, p *hostProgress) bool {
		m.hosts[binary.BigEndian.Uint64(id)-1].hostProgress = *p
		return true
	})
	m.changes = hostChanges{from: m.totals.Applied, version: m.totals.Applied, byNode: map[model.NodeID]*nodeChanges{}}
	m.fileAll()
	m.publish()
	return err
}

// eachRow decodes rows in key order until visit returns false.
func eachRow[Row any](r kv.Reader, prefix, from []byte, visit func(rest []byte, row *Row) bool) error {
	return r.Scan(prefix, from, func(rest, value []byte) (bool, error) {
		row := new(Row)
		if err := codec.Unmarshal(value, row); err != nil {
			return false, err
		}
		return visit(rest, row), nil
	})
}
