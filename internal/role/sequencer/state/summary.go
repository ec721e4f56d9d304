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
		s.View = &model.View{Version: t.ViewVersion, Nodes: m.members.All(), SyncCopies: t.SyncCopies, ClusterVersion: m.ledger.ClusterVersion(), BannedConsumers: m.ledger.Policy.BannedConsumers, Removed: s.Removed, Awaited: t.Awaited, Grants: t.Grants}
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

// AwaitsWord reports whether an erasure must leave the archive alone, since the relay may have started on an image of another's disk.
func (s *Summary) AwaitsWord() bool {
	return s.Replaced.Unvouched && s.Bounds.Redactions.Made > s.Bounds.Redactions.Erased
}

// RulingsBranch is where the archive gets this relay's rulings.
func (s *Summary) RulingsBranch() uint64 {
	if s.Replaced.Apart {
		return s.LaterBranch()
	}
	return s.Contest.Branch
}

// LaterBranch is the one beside branch 0 in which this history may have put rulings since this state, or 0.
func (s *Summary) LaterBranch() uint64 {
	if s.Contest.Branch == 0 && s.Replaced.Unvouched {
		return s.History.ID
	}
	return s.Contest.Branch
}
