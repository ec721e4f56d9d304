package plan

import (
	"sync"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Writers remembers where each node was last told to write. The state would not do:
// nodes that ask at the same moment would all find the same stores idle.
type Writers struct {
	mu     sync.Mutex
	latest map[model.NodeID][]model.NodeID
}

// Choose returns the stores for a writer's next extent, or nil if there are too few.
func (w *Writers) Choose(stores Stores, writer model.NodeID, avoid []model.NodeID) []model.NodeID {
	w.mu.Lock()
	defer w.mu.Unlock()
	others := map[model.NodeID][]model.NodeID{}
	for _, n := range stores.View.Nodes {
		if n.ID != writer && n.Takes(model.Ingest) {
			others[n.ID] = w.latest[n.ID]
		}
	}
	chosen := stores.NewExtent(writer, avoid, others)
	w.latest, others[writer] = others, chosen
	return chosen
}
