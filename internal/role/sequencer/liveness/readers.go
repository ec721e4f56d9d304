package liveness

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// regain is how long a reader that was overloaded takes to earn its whole share again.
const regain = time.Minute

// slowReaders returns the nodes that take many times as long as their peers to carry events, whatever the cause.
// Load excuses none, since they are not demoted: they only give hosts to those that have time for them.
func (r reports) slowReaders() map[model.NodeID]bool {
	slow, usual := map[model.NodeID]bool{}, r.usual(func(p control.Progress) time.Duration { return p.Carrying })
	for id, p := range r.progress {
		slow[id] = isLate(p.Carrying, usual, feedFloor, false)
	}
	return slow
}

// strain is a node's record as a reader of hosts.
type strain struct {
	debt       time.Duration
	overloaded time.Time // when it last was
}

// observe reports whether the reader is overloaded, and the part of its share that it may be given.
func (s *strain) observe(slow bool, elapsed time.Duration, now time.Time) (overloaded bool, weight float64) {
	if !slow {
		s.debt = max(0, s.debt-elapsed/payBack)
	} else if s.debt = min(s.debt+elapsed, DownAfter); s.debt == DownAfter {
		s.overloaded, overloaded = now, true
	}
	return overloaded, min(1, now.Sub(s.overloaded).Seconds()/regain.Seconds())
}
