package state

import (
	"errors"
	"io"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/system/volume"
)

type snapshot struct {
	*table.Image
	index uint64
}

func (s snapshot) Index() uint64 { return s.index }

// Snapshot captures the state.
func (m *Machine) Snapshot() (consensus.Snapshot, error) {
	if err := m.flush(); err != nil {
		return nil, err
	}
	image, err := m.accounts.Image()
	if err != nil {
		return nil, err
	}
	index, err := appliedIn(image.Store())
	if err != nil {
		return nil, errors.Join(err, image.Close())
	}
	return snapshot{image, index}, nil
}

func appliedIn(store kv.Reader) (uint64, error) {
	var totals ledger.Totals
	err := store.Get(ledger.TotalsRow.Key(), ledger.Into(&totals))
	return totals.Applied, err
}

// Restore replaces the state with a snapshot's.
func (m *Machine) Restore(r io.Reader) error {
	return m.replace(func() error { return m.ledger.DB.Restore(r) })
}

func (m *Machine) replace(store func() error) (err error) {
	m.closing.Lock()
	defer m.closing.Unlock()
	defer func() { m.closed = err != nil }()
	if err := m.flush(); err != nil {
		return err
	}
	m.accounts.Stop()
	if err := errors.Join(m.accounts.Close(), store()); err != nil {
		return errors.Join(err, m.accounts.Load()) // which removes the files of a store that has been emptied
	}
	return m.load()
}

// Folder is where the state is.
func (m *Machine) Folder() volume.Folder { return m.ledger.DB.Folder }

// Bytes is about the size of its files.
func (m *Machine) Bytes() int64 { return m.accounts.Bytes() }

// Export makes a new folder with hard links to the state's files.
func (m *Machine) Export(to volume.Folder) (index uint64, err error) {
	if _, err := m.Sync(); err != nil {
		return 0, err
	}
	err = m.accounts.Export(to, func(store kv.Reader) (err error) { index, err = appliedIn(store); return err })
	return index, err
}

// Check verifies one of those files. Damage stops the node.
func (m *Machine) Check(in volume.Folder, name string) error { return m.accounts.CheckFile(in, name) }

// Adopt replaces the state with one that was exported.
func (m *Machine) Adopt(from volume.Folder) error {
	return m.replace(func() error { return m.accounts.Adopt(from) })
}
