package beat

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// grace is how long the others have, once most nodes have come. A later batch goes with the next beat.
	grace = Interval / 4
	// longestWait is that of a batch when most nodes stay away.
	longestWait = Interval * 3 / 2
	// leastGap between entries gathers a rush of batches, such as those that a poll of the directory lets through.
	leastGap    = Interval / 10
	forgetAfter = 25 * Interval
)

// Roll tells the leader when to propose the batches that are ready. It expects only the nodes
// that have promised a batch, so the events of an idle relay never wait. The zero value is ready.
type Roll struct {
	// Interval is that of a Tempo, or zero for the usual one.
	Interval time.Duration

	promised map[model.NodeID]promise
	// These are when the entry had a batch, when it had those of most nodes, and when it had one of a node that keeps no beat.
	first, most, unpromised time.Time
	last                    time.Time // when the one before it was proposed
}

type promise struct {
	made time.Time
	// expected is set unless the node missed the last beat, and fresh if it has a batch in this one.
	expected, fresh bool
	// An empty batch waits for no store, so it says nothing of when the others are due.
	empty bool
	// overtaken is set if its batch was about due when an unpromised one could wait no longer. It then has the same hurry.
	overtaken bool
}

func (r *Roll) scaled(usual time.Duration) time.Duration {
	return usual * time.Duration(max(int(r.Interval/Interval), 1))
}

// Add notes a batch that is ready. A steady one promises another for the next beat.
func (r *Roll) Add(node model.NodeID, steady, empty bool, now time.Time) {
	if r.promised == nil {
		r.promised = map[model.NodeID]promise{}
	}
	last, known := r.promised[node]
	if !known || last.overtaken {
		r.unpromised = cmp.Or(r.unpromised, now)
	}
	r.promised[node] = (promise{made: now, expected: last.expected, fresh: true, empty: empty})
	if !steady {
		delete(r.promised, node)
	}
	r.AddExtra(now)
}

// AddExtra notes a batch that is in no hurry, and says nothing of its node's beat.
func (r *Roll) AddExtra(now time.Time) {
	come, absent := 0, 0
	for node, p := range r.promised {
		switch {
		case now.Sub(p.made) > forgetAfter:
			delete(r.promised, node)
		case p.expected && (!p.fresh || now.Sub(p.made) > r.scaled(Interval/2)):
			absent++
		case p.expected && !p.empty:
			come++
		}
	}
	r.first = cmp.Or(r.first, now)
	if absent == 0 || come > absent {
		r.most = cmp.Or(r.most, now)
	}
}

// Due is when to propose what has been added, unless more is.
func (r *Roll) Due() time.Time {
	due := r.first.Add(r.scaled(longestWait))
	if !r.most.IsZero() {
		due = r.most
		if r.awaitsAny() {
			due = due.Add(r.scaled(grace))
		}
	}
	if latest := r.unpromisedDue(); !r.unpromised.IsZero() && latest.Before(due) {
		due = latest
	}
	if earliest := r.last.Add(leastGap); due.Before(earliest) {
		return earliest
	}
	return due
}

// unpromisedDue lets a batch that was not promised wait only for a beat that is about to come.
func (r *Roll) unpromisedDue() time.Time {
	for _, p := range r.promised {
		if p.expected && !p.fresh && r.unpromised.Sub(p.made) > r.scaled(Interval/2) {
			return r.unpromised.Add(r.scaled(grace))
		}
	}
	return r.unpromised
}

func (r *Roll) awaitsAny() bool {
	for _, p := range r.promised {
		// A batch that came long before the others was late for the last beat, and the next is about to come.
		if p.expected && !p.fresh || p.fresh && r.most.Sub(p.made) > r.scaled(Interval/2) {
			return true
		}
	}
	return false
}

// Proposed begins the next entry.
func (r *Roll) Proposed(now time.Time) {
	betweenBeats := r.most.IsZero() && !r.unpromised.IsZero()
	for node, p := range r.promised {
		spared := p.expected && betweenBeats
		r.promised[node] = promise{made: p.made, expected: p.fresh || spared, overtaken: spared && now.Sub(p.made) > r.scaled(Interval/2)}
	}
	*r = Roll{Interval: r.Interval, promised: r.promised, last: now}
}
