package window

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// stillAfter outlasts the longest trip that a window measures.
const stillAfter = 3 * time.Second

// Pulse says how soon a window is to hear its next report. The zero value is ready.
type Pulse struct {
	head  model.Seq
	moved time.Time
}

// Next is Interval, or the time between heartbeats while the feed stands still. An idle node then wakes half as often.
func (p *Pulse) Next(head model.Seq, now time.Time) time.Duration {
	if head != p.head || p.moved.IsZero() {
		p.head, p.moved = head, now
	}
	if now.Sub(p.moved) > stillAfter {
		return 2 * Interval
	}
	return Interval
}
