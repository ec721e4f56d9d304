package crawling

import (
	"iter"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Moves carries out a plan.Mover's decisions. It belongs to one goroutine.
type Moves struct {
	*Leader
	mover  plan.Mover
	inTurn iter.Seq[model.Host]
	// pending are the moves that are on their way, up to the proposal last.
	pending map[model.HostID]model.NodeID
	last    leading.Proposal
}

// NewMoves has none on their way.
func (l *Leader) NewMoves() *Moves {
	return &Moves{Leader: l, inTurn: l.hostsInTurn(), pending: map[model.HostID]model.NodeID{}}
}

func (m *Moves) loads(yield func(plan.HostLoad) bool) {
	sending := m.State.Sending()
	m.inTurn(func(h model.Host) bool {
		if h.Banned {
			return true
		}
		load := plan.HostLoad{ID: h.ID, Node: h.Node, Cost: h.Cost(), Reach: m.reports.reach(&h), Dormant: h.Dormant, InRepair: h.Marked > 0 || h.Position.Epoch > h.Compared}
		load.LongEntry, load.Owes = sending[h.ID]
		if to, moving := m.pending[h.ID]; moving {
			load.Node, load.Reach = to, plan.Unknown
		}
		return yield(load)
	})
}

// Begin does not wait for the moves that are due.
func (m *Moves) Begin(summary *state.Summary) {
	moves := m.mover.Next(time.Now(), plan.Cluster{Summary: summary, Roll: m.Roll(), Leader: m.Self.ID}, m.loads)
	for _, move := range moves {
		m.pending[move.Host] = move.Node
	}
	if len(moves) > 0 {
		m.last = m.Propose(&state.Command{Assign: moves})
	}
}

// Settle waits for them, and for those that were proposed before.
func (m *Moves) Settle() error {
	m.Begin(m.State.Summary())
	if len(m.pending) == 0 {
		return nil
	}
	defer clear(m.pending)
	_, err := m.last.Wait(m.Ctx)
	return err
}
