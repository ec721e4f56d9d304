package plan

import (
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Clock is the cluster's time as one sequencer knows it. A time counts once most nodes, or the outside, have
// borne it out, and then runs on by the monotonic clock. Each now must have a reading of that, and no other
// time may. The zero value is ready, and safe for concurrent use.
type Clock struct {
	mu            sync.Mutex
	inUse, proved reading
	mostAgree     bool
	walls         []reading
	weighed       []reading // the walls at the last Consult since most agreed
	logged        time.Time
	consulted     time.Time
}

const consultEvery = time.Minute

// Face is what a node's clock shows.
type Face struct {
	Wall, Believed time.Time
	Bad            bool // in the view
}

// reading is a time at a moment of this process.
type reading struct{ time, at time.Time }

func (r reading) on(now time.Time) time.Time { return r.time.Add(now.Sub(r.at)) }

func (r reading) agrees(t, now time.Time) bool {
	return !r.at.IsZero() && model.ClocksAgree(r.on(now), t)
}

// Observe takes this node's clock, and those of all nodes, of which a silent one's is zero. No right one is before the log's last time.
func (c *Clock) Observe(own Face, all []Face, logged, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.walls, c.logged = []reading{{own.Wall, now}}, logged
	var believed, steady []time.Time
	for _, face := range model.Without(all, Face{}) {
		if c.walls = append(c.walls, reading{face.Wall, now}); !face.Bad {
			believed = append(believed, face.Believed)
		}
		// One that has leapt may have been put right, or wrong.
		if !face.Bad && model.ClocksAgree(face.Wall, face.Believed) {
			steady = append(steady, face.Believed)
		}
	}
	slices.SortFunc(believed, time.Time.Compare)
	slices.SortFunc(steady, time.Time.Compare)
	c.mostAgree = len(steady) > 1 && agreeing(steady, steady[len(steady)/2]) > len(all)/2
	if c.mostAgree {
		c.proved, c.weighed = reading{steady[len(steady)/2], now}, nil
	}
	// Of clocks that disagree the earliest counts, since only a time that is too early can be put right.
	c.inUse = c.proved
	if i := slices.IndexFunc(believed, c.followsTheLog); c.proved.at.IsZero() && i >= 0 {
		c.inUse = reading{believed[i], now}
	}
	if c.inUse.at.IsZero() || c.inUse.agrees(own.Believed, now) {
		c.inUse = reading{own.Believed, now}
	}
}

func agreeing(times []time.Time, with time.Time) int {
	return model.Count(times, func(t time.Time) bool { return model.ClocksAgree(t, with) })
}

func (c *Clock) followsTheLog(t time.Time) bool { return t.After(c.logged.Add(-model.MaxSkew)) }

// Proved reports whether the time has been borne out against every clock that now differs from it.
func (c *Clock) Proved(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	contests := func(wall reading) bool {
		agrees := func(r reading) bool { return r.agrees(wall.on(now), now) }
		return !agrees(c.proved) && !slices.ContainsFunc(c.weighed, agrees)
	}
	return c.mostAgree || !c.proved.at.IsZero() && !slices.ContainsFunc(c.walls, contests)
}

// Doubts reports whether the outside's time could settle something. A machine that is paused stops both its clocks, so in time it always could.
func (c *Clock) Doubts(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	differs := func(wall reading) bool { return !c.proved.agrees(wall.on(now), now) }
	return !c.mostAgree && (now.Sub(c.consulted) >= consultEvery || slices.ContainsFunc(c.walls, differs))
}

// Shows reports whether some node's wall clock agrees with a time.
func (c *Clock) Shows(t, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.shows(t, now)
}

func (c *Clock) shows(t, now time.Time) bool {
	return slices.ContainsFunc(c.walls, func(wall reading) bool { return wall.agrees(t, now) })
}

// Consult chooses among the time that is proved, the directory's and the nodes', which win a tie in that order. The
// nodes have one voice together, and the directory and each host one. A lone voice for a time before the log's is none.
func (c *Clock) Consult(directory time.Time, hosts []time.Time, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.weighed, c.consulted = c.walls, now
	outside := append(slices.Clip(hosts), directory)
	voices := func(t time.Time) int {
		n := agreeing(outside, t)
		if c.shows(t, now) {
			n++
		}
		if n == 1 && !c.followsTheLog(t) {
			return 0
		}
		return n
	}
	most := 0
	if !c.proved.at.IsZero() {
		most = max(1, voices(c.proved.on(now)))
	}
	for _, candidate := range append([]reading{{directory, now}}, c.walls...) {
		if n := voices(candidate.on(now)); n > most {
			c.proved, c.inUse, most = candidate, candidate, n
		}
	}
}

// Now is as of the last Observe.
func (c *Clock) Now(now time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.inUse.on(now)
}
