package sequencer

import (
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
)

// startGrace lets nodes that start together find each other before any is declared down.
const startGrace = 2 * time.Second

// contacts holds each node's last heartbeat. It is safe for concurrent use.
type contacts struct {
	started time.Time
	mu      sync.Mutex
	last    map[model.NodeID]contact
}

type contact struct {
	beat *control.Heartbeat
	at   time.Time
}

func newContacts() *contacts {
	return &contacts{started: time.Now(), last: map[model.NodeID]contact{}}
}

func (c *contacts) record(beat *control.Heartbeat) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last[beat.Node.ID] = contact{beat, time.Now()}
}

func (c *contacts) forget(id model.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.last, id)
}

// all returns every contact, and the silence of a node that has never called.
func (c *contacts) all() (all map[model.NodeID]plan.Contact, unheard time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	all = make(map[model.NodeID]plan.Contact, len(c.last))
	for id, last := range c.last {
		// Round drops the monotonic reading, which a heartbeat from this process still has.
		all[id] = plan.Contact{Node: last.beat.Node, Silence: now.Sub(last.at), Skew: last.beat.Clock.Sub(last.at.Round(0)), Vitals: last.beat.Vitals}
	}
	return all, now.Sub(c.started) - startGrace
}

func (c *contacts) vitals(id model.NodeID) control.Vitals {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last, ok := c.last[id]; ok {
		return last.beat.Vitals
	}
	return control.Vitals{}
}
