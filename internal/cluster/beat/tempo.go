package beat

import "time"

const (
	// From briskRate on, a Calm beat saves little, and could hold a backlog up.
	briskRate = 1500
	// busyRate is the events a second from which the cores' time counts for more than a beat's wait.
	busyRate = 3000
	// From fullRate on, a beat has so many events that its own cost is a few percent of theirs, which is not worth a wait.
	fullRate = 12_000
	// quickWay is a time from an event's batch to its receipt that leaves a p99 of 150 ms room for a longer beat.
	quickWay = 30 * time.Millisecond
)

// Crowded reports whether a leader's messages to so many nodes are much of its work.
func Crowded(nodes, cores int) bool { return nodes >= 4*cores }

// Tempo chooses the time between beats.
// A busy cluster doubles it, if its leader is crowded, or its beats are not full and its events have time to spare.
// That saves about an eighth of all CPU time, and adds up to 20 ms (journal/cost-of-a-commit.md). The zero value is ready.
type Tempo struct {
	// Polled is set while every batch waits for a poll of the directory, and those are far apart.
	Polled bool

	since                  time.Time
	events                 int
	ways                   float64 // the seconds that those took together
	few, busy, full, quick bool
}

// Count takes the events of a batch that has its receipt, and returns the interval.
func (t *Tempo) Count(events int, way time.Duration, crowded bool, now time.Time) time.Duration {
	const margin = 1.5 // against changing back and forth
	t.events, t.ways = t.events+events, t.ways+float64(events)*way.Seconds()
	if elapsed := now.Sub(t.since); elapsed >= time.Second {
		rate, slowness := float64(t.events)/elapsed.Seconds(), t.ways/float64(max(t.events, 1))/quickWay.Seconds()
		reaches := func(level float64, had bool) bool { return rate >= level || had && rate >= level/margin }
		few := !t.since.IsZero() && !reaches(briskRate, !t.few)
		*t = Tempo{Polled: t.Polled, since: now, few: few, busy: reaches(busyRate, t.busy), full: reaches(fullRate, t.full), quick: slowness <= 1 || t.quick && slowness <= margin}
	}
	if t.Polled && t.few {
		return Calm
	}
	if t.busy && (t.quick && !t.full || crowded) {
		return 2 * Interval
	}
	return Interval
}
