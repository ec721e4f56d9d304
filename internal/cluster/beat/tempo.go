package beat

import "time"

const (
	// A round costs the leader some messages for each node. From crowded nodes for each of its cores, those are much of its work.
	crowded = 4
	// busyRate is the events a second from which it needs that time for them.
	busyRate = 3000
)

// Tempo chooses the time between beats. A small leader of many busy nodes doubles it, and so halves its rounds. The zero value is ready.
type Tempo struct {
	since  time.Time
	events int
	busy   bool
}

// Count takes a batch's events, and returns the interval for a cluster in which so many nodes read hosts.
func (t *Tempo) Count(events, nodes, cores int, now time.Time) time.Duration {
	t.events += events
	if elapsed := now.Sub(t.since); elapsed >= time.Second {
		rate := float64(t.events) / elapsed.Seconds()
		*t = Tempo{since: now, busy: rate >= busyRate || t.busy && rate >= busyRate*2/3}
	}
	if t.busy && nodes >= crowded*cores {
		return 2 * Interval
	}
	return Interval
}
