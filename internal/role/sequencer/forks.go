package sequencer

import (
	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Disputes reports whether a node must not follow this replica, since it has followed voters of which that knows nothing.
// An only voter then stops. Several go on, and so refuse only a node whose own log could lead beside them.
func (s *Service) Disputes(beat *control.Heartbeat) bool {
	status := s.raft.Status()
	if !s.Votes() || !status.Disputes(beat.Followed) {
		return false
	}
	s.raft.LearnOf(beat.Followed)
	return len(status.Voters) == 1 || beat.Group != 0 && len(beat.Followed.Voters) > 1
}

func retired(s *state.Summary, id model.NodeID) bool {
	n, member := s.View.Node(id)
	return s.WasRemoved(id) || member && (n.Draining || !n.Roles.Has(model.Sequencer))
}

// Dissenters are the addresses of the sequencers whose logs contradict this one's.
func (s *Service) Dissenters() []string { return s.raft.Status().Dissenters }

// SupersededBy returns the voters for whose log this replica is to be set aside, if it is.
func (s *Service) SupersededBy() []consensus.Member { return s.raft.Status().SupersededBy }
