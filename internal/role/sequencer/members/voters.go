package members

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// SeatVoters returns the task that changes who votes.
func (l *Leader) SeatVoters() leading.Task {
	lastSat := map[model.NodeID]time.Time{}
	return func() error {
		summary, now := l.State.Summary(), time.Now()
		for _, n := range summary.View.Nodes {
			if n.Voter {
				lastSat[n.ID] = now
			}
		}
		return l.seat(summary, lastSat)
	}
}

func (l *Leader) seat(summary *state.Summary, lastSat map[model.NodeID]time.Time) error {
	self, _ := summary.View.Node(l.Self.ID)
	if !self.Voter || self.Addr != l.Self.Addr {
		return nil // the view has yet to catch up with the voters
	}
	var want []consensus.Member
	for _, n := range plan.Seats(summary.View, self, l.Roll(), l.RepairAfter, lastSat) {
		want = append(want, consensus.Member{ID: n.ID, Addr: n.Addr})
	}
	if len(want) == 0 {
		return nil
	}
	done, err := l.Raft.Reconfigure(l.Ctx, want)
	if done && !summary.Formed {
		_, err = l.Commit(l.Ctx, &state.Command{Formed: true})
	}
	return err
}
