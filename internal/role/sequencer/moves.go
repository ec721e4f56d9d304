package sequencer

import (
	"iter"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// hostMoves carries out a plan.Mover's decisions. It belongs to one goroutine.
type hostMoves struct {
	o      *leadership
	mover  plan.Mover
	inTurn iter.Seq[model.Host]
	// pending are the moves that are on their way, up to the proposal last.
	pending map[model.HostID]model.NodeID
	last    proposal
}

func (o *leadership) newHostMoves() *hostMoves {
	return &hostMoves{o: o, inTurn: o.hostsInTurn(), pending: map[model.HostID]model.NodeID{}}
}

func (m *hostMoves) loads(yield func(plan.HostLoad) bool) {
	sending := m.o.state.Sending()
	m.inTurn(func(h model.Host) bool {
		if h.Banned {
			return true
		}
		load := plan.HostLoad{ID: h.ID, Node: h.Node, Cost: h.Cost(), Reach: m.o.reports.reach(&h), Dormant: h.Dormant, InRepair: h.Marked > 0 || h.Position.Epoch > h.Compared}
		load.LongEntry, load.Owes = sending[h.ID]
		if to, moving := m.pending[h.ID]; moving {
			load.Node, load.Reach = to, plan.Unknown
		}
		return yield(load)
	})
}

// propose does not wait for the moves that are due.
func (m *hostMoves) propose(summary *state.Summary) {
	moves := m.mover.Next(time.Now(), plan.Cluster{Summary: summary, Roll: m.o.roll()}, m.loads)
	for _, move := range moves {
		m.pending[move.Host] = move.Node
	}
	for id, hosts := range m.mover.Shed() {
		n, _ := summary.View.Node(id)
		m.o.Log.Warn("a node reads far more slowly than its peers, and gives up hosts", "addr", n.Addr, "hosts", hosts, "carrying", m.o.contacts.Vitals(id).Progress.Carrying)
	}
	if len(moves) > 0 {
		m.last = m.o.propose(&state.Command{Assign: moves})
	}
}

// commit waits for them, and for those that were proposed before.
func (m *hostMoves) commit() error {
	if m.propose(m.o.state.Summary()); len(m.pending) == 0 {
		return nil
	}
	defer clear(m.pending)
	_, err := m.last.wait(m.o.ctx)
	return err
}

// foresee returns the summary as some verdicts will leave it.
func foresee(summary state.Summary, verdicts []model.Node) *state.Summary {
	view := *summary.View
	view.Nodes = slices.Clone(view.Nodes)
	for _, changed := range verdicts {
		if i := slices.IndexFunc(view.Nodes, func(n model.Node) bool { return n.ID == changed.ID }); i >= 0 {
			view.Nodes[i] = changed
		}
	}
	summary.View = &view
	return &summary
}
