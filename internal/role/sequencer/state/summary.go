package state

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Summary is the state in brief, as of one entry. It is never modified, and
// reading it never waits for Apply.
type Summary struct {
	ledger.Totals
	Bounds       control.Bounds
	View         *model.View
	Removed      []model.NodeID
	Replaced     storage.Replaced
	hostsVersion uint64
	Unassigned   uint64 // rises when a host may need a reader
	// Outdated is closed when there is a newer summary.
	Outdated chan struct{}
	// HostsOutdated is closed only when the view or a host's settings change, so that an entry need not wake every node's call.
	HostsOutdated chan struct{}
}

// Summary returns the newest summary.
func (m *Machine) Summary() *Summary { return m.summary.Load() }

func (m *Machine) publish() {
	t, old := &m.ledger.Totals, m.Summary()
	s := &Summary{Totals: *t, Bounds: m.ledger.Bounds(), Removed: m.ledger.Policy.Removed, Outdated: make(chan struct{})}
	s.Replaced = m.storage.Replaced()
	s.hostsVersion, s.Unassigned = m.hosts.Versions()
	if old != nil && old.View.Version == t.ViewVersion {
		s.View = old.View
	} else {
		s.View = &model.View{Version: t.ViewVersion, Nodes: m.members.All(), SyncCopies: t.SyncCopies, ClusterVersion: m.ledger.ClusterVersion(), BannedConsumers: m.ledger.Policy.BannedConsumers, Removed: s.Removed, Awaited: t.Awaited}
	}
	if old != nil && old.View == s.View && old.hostsVersion == s.hostsVersion {
		s.HostsOutdated = old.HostsOutdated
	} else {
		s.HostsOutdated = make(chan struct{})
	}
	m.summary.Store(s)
	if old == nil {
		return
	}
	close(old.Outdated)
	if old.HostsOutdated != s.HostsOutdated {
		close(old.HostsOutdated)
	}
}

// WasRemoved reports whether an operator has removed the node for good.
func (s *Summary) WasRemoved(id model.NodeID) bool { return slices.Contains(s.Removed, id) }
