package plan

import (
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// startGrace lets nodes that start together find each other before any is declared down.
const startGrace = 2 * time.Second

// Heartbeats holds each node's last heartbeat. It is safe for concurrent use.
type Heartbeats struct {
	started time.Time
	mu      sync.Mutex
	last    map[model.NodeID]heartbeat
}

type heartbeat struct {
	beat *control.Heartbeat
	at   time.Time
}

// NewHeartbeats begins to listen.
func NewHeartbeats(now time.Time) *Heartbeats {
	return &Heartbeats{started: now, last: map[model.NodeID]heartbeat{}}
}

// Record takes a heartbeat.
func (h *Heartbeats) Record(beat *control.Heartbeat, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.last[beat.Node.ID] = heartbeat{beat, now}
}

// Forget drops a node that has left.
func (h *Heartbeats) Forget(id model.NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.last, id)
}

// All returns every contact, and the silence of a node that has never called.
func (h *Heartbeats) All(now time.Time) (all map[model.NodeID]Contact, unheard time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	all = make(map[model.NodeID]Contact, len(h.last))
	for id, last := range h.last {
		// Round drops the monotonic reading, which a heartbeat from this process still has.
		all[id] = Contact{Node: last.beat.Node, Silence: now.Sub(last.at), Skew: last.beat.Clock.Sub(last.at.Round(0)), Vitals: last.beat.Vitals}
	}
	return all, now.Sub(h.started) - startGrace
}

// Vitals returns a node's last figures.
func (h *Heartbeats) Vitals(id model.NodeID) control.Vitals {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last, ok := h.last[id]; ok {
		return last.beat.Vitals
	}
	return control.Vitals{}
}
