package control

import (
	"sync"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Runs keeps two processes from acting as one node, as they would on copies of one folder. A run that appears at
// another address has recovered in the belief that the earlier one is over, so the earlier one is never heard again.
// The zero value is ready, and safe for concurrent use.
type Runs struct {
	mu       sync.Mutex
	present  map[model.NodeID]run
	replaced map[uint64]bool
}

type run struct {
	id   uint64
	addr string
}

// Hear takes a message's sender. If that has been replaced, it returns where the node is now. Version4 names no run.
func (r *Runs) Hear(node model.NodeID, id uint64, addr string) (replacedAt string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.present == nil {
		r.present, r.replaced = map[model.NodeID]run{}, map[uint64]bool{}
	}
	last := r.present[node]
	if r.replaced[id] {
		return last.addr
	}
	if last.id != 0 && last.addr != addr {
		r.replaced[last.id] = true
	}
	r.present[node] = run{id, addr}
	return ""
}
