package sequencer

import (
	"sync"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
)

// writers remembers where each node was last told to write. The state would not do:
// nodes that ask at the same moment would all find the same stores idle.
type writers struct {
	mu         sync.Mutex
	latest     map[model.NodeID][]model.NodeID
	capacities plan.Capacities
}

func (w *writers) learn(capacities plan.Capacities) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.capacities = capacities
}

func (w *writers) choose(stores plan.Stores, writer model.NodeID, avoid []model.NodeID) []model.NodeID {
	w.mu.Lock()
	defer w.mu.Unlock()
	others := map[model.NodeID][]model.NodeID{}
	for _, n := range stores.View.Nodes {
		if n.ID != writer && n.Takes(model.Ingest) {
			others[n.ID] = w.latest[n.ID]
		}
	}
	stores.Capacities = w.capacities
	chosen := stores.NewExtent(writer, avoid, others)
	w.latest, others[writer] = others, chosen
	return chosen
}
