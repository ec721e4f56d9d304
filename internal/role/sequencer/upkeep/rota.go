package upkeep

import (
	"maps"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// An idle store asks for work twice within idleFor. Rewriting is behind once a segment has been due for twice that.
const idleFor = time.Second

// rota gives new segments to the idle stores in turn, and to a spared one only if no other is idle. The zero value is a new leader's.
type rota struct {
	idle  map[model.NodeID]time.Time // as of its last request
	turns map[model.NodeID]uint64    // the number of each one's last
	last  uint64
}

func (r *rota) noteIdle(store model.NodeID, now time.Time) {
	r.expire(now)
	r.idle[store] = now
}

func (r *rota) expire(now time.Time) {
	if r.idle == nil {
		r.idle, r.turns = map[model.NodeID]time.Time{}, map[model.NodeID]uint64{}
	}
	maps.DeleteFunc(r.idle, func(_ model.NodeID, at time.Time) bool { return now.Sub(at) > idleFor })
}

// take reports whether a store that has just asked is to write a segment, which has been due for so long.
func (r *rota) take(store model.NodeID, spared func(model.NodeID) bool, overdue time.Duration, now time.Time) bool {
	r.expire(now)
	for other := range r.idle {
		if !spared(other) && (spared(store) || overdue < 2*idleFor && r.turns[other] < r.turns[store]) {
			return false
		}
	}
	r.last++
	r.turns[store] = r.last
	delete(r.idle, store)
	return true
}
