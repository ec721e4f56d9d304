package state

import (
	"fmt"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// clusterVersion is also the format of the keys and the rows.
func (m *Machine) clusterVersion() model.ClusterVersion {
	return max(m.totals.ClusterVersion, model.Version1)
}

// reached reports whether the entry being applied comes after the move to a version.
// Entries before it must have the effect that they have in the older program.
func (m *Machine) reached(version model.ClusterVersion) bool { return m.clusterVersion() >= version }

// upgraded reports whether the entry being applied comes after the move to Version2.
// Entries before it must have the effect that they have in a Version1 program.
func (m *Machine) upgraded() bool { return m.clusterVersion() >= model.Version2 }

func (m *Machine) upgrade(to model.ClusterVersion, jumps, gaps []model.Jump) {
	if to <= m.clusterVersion() {
		return
	}
	if !m.upgraded() {
		m.dateUntimed(gaps)
		m.totals.Jumps, m.totals.UpgradedAfter = jumps, m.totals.Head
	}
	m.totals.ClusterVersion, m.totals.ViewVersion = to, m.totals.Applied
	m.storeFormat()
}

func (m *Machine) storeFormat() {
	m.write.Blind.Set(versionTable.key(), codec.Marshal(m.clusterVersion()))
}

// Encode returns the command's log entry. Its first byte is the version that a
// program needs to get past it, so an upgrade stops every program that is too old.
func (c *Command) Encode() []byte {
	return append([]byte{byte(max(c.Upgrade, model.Version1))}, codec.Marshal(c)...)
}

func decodeCommand(entry []byte) (*Command, error) {
	if err := checkFormat(model.ClusterVersion(entry[0])); err != nil {
		return nil, err
	}
	c := new(Command)
	if err := codec.UnmarshalStrict(entry[1:], c); err != nil {
		return nil, fmt.Errorf("the sequencer's log holds a command that this program cannot apply: run the same driftwood as the leader: %w", err)
	}
	return c, nil
}

func checkFormat(version model.ClusterVersion) error {
	if version > model.NewestVersion {
		return fmt.Errorf("the sequencer's data has format %d, and this program reads up to %d: run a newer driftwood", version, model.NewestVersion)
	}
	return nil
}
