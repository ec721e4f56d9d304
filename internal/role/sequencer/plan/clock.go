package plan

import (
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Clock is the cluster's time as one sequencer knows it. A time counts once most clocks, or the directory, have
// borne it out, and then runs on by the monotonic clock. Each now must have a reading of that, and no other
// time may. The zero value is ready, and safe for concurrent use.
type Clock struct {
	mu        sync.Mutex
	inUse     reading
	proved    reading
	mostAgree bool
}

// reading is a time at a moment of this process.
type reading struct{ time, at time.Time }

func (r reading) on(now time.Time) time.Time { return r.time.Add(now.Sub(r.at)) }

func (r reading) agrees(t, now time.Time) bool {
	return !r.at.IsZero() && model.ClocksAgree(r.on(now), t)
}

// Observe takes this node's clock, and all that are heard and not known to be bad. No right one is before the log's last time.
func (c *Clock) Observe(own time.Time, heard []time.Time, logged, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	heard = slices.SortedFunc(slices.Values(heard), time.Time.Compare)
	c.inUse, c.mostAgree = reading{own, now}, false
	// Of clocks that disagree the earliest counts, since only a time that is too early can be put right.
	if i := slices.IndexFunc(heard, func(t time.Time) bool { return t.After(logged) || model.ClocksAgree(t, logged) }); i >= 0 && !model.ClocksAgree(heard[i], own) {
		c.inUse.time = heard[i]
	}
	if len(heard) > 1 {
		median := heard[len(heard)/2]
		if c.mostAgree = model.Count(heard, func(t time.Time) bool { return model.ClocksAgree(t, median) }) > len(heard)/2; c.mostAgree {
			c.proved = reading{median, now}
		}
	}
	if c.proved.agrees(own, now) {
		c.inUse.time = own
	} else if !c.proved.at.IsZero() {
		c.inUse = c.proved
	}
}

// Proved reports whether anything has borne the time out.
func (c *Clock) Proved() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.proved.at.IsZero()
}

// Doubts reports whether the directory's time could settle something.
func (c *Clock) Doubts(wall, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.mostAgree && !c.proved.agrees(wall, now)
}

// Consult takes the directory's time. That overrules a time that was proved only together with this node's wall clock.
func (c *Clock) Consult(directory, wall, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.proved.at.IsZero() || model.ClocksAgree(directory, wall) {
		c.proved = reading{directory, now}
	}
}

// Now is as of the last Observe.
func (c *Clock) Now(now time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.inUse.on(now)
}
