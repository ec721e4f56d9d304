package pace

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// maxSightings bounds a Lag. Beyond it the lag may be overstated.
const maxSightings = 4096

// Lag compares a feed's position with the leader's head, on the local clock alone.
type Lag struct {
	unreached []sighting
	position  model.Seq
	moved     time.Time
}

type sighting struct {
	head model.Seq
	at   time.Time
}

// Observe returns for how long the feed has known of an event that it lacks,
// and for how much of that time it has not moved at all.
func (l *Lag) Observe(now time.Time, head, position model.Seq) (behind, stuck time.Duration) {
	switch n := len(l.unreached); {
	case n > 0 && head <= l.unreached[n-1].head:
	case n == maxSightings:
		l.unreached[n-1].head = head
	default:
		l.unreached = append(l.unreached, sighting{head, now})
	}
	for len(l.unreached) > 0 && l.unreached[0].head <= position {
		l.unreached = l.unreached[1:]
	}
	if position != l.position || l.moved.IsZero() {
		l.position, l.moved = position, now
	}
	if len(l.unreached) == 0 {
		return 0, 0
	}
	behind = now.Sub(l.unreached[0].at)
	return behind, min(behind, now.Sub(l.moved))
}
