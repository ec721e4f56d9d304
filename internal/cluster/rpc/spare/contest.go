package spare

import "time"

const (
	// A queue that outlasts the yielding is put to the test after a second for each feedPerSecond of the node's
	// feed, since that is what the test may delay. Each one that fails doubles the wait, up to mostDoublings.
	feedPerSecond, leastStuck, mostStuck, mostDoublings = 1e6, time.Second, 15 * time.Second, 4
	// A queue that comes and goes is the senders' own, so the time without one counts so many times over.
	calmWeight = 3
	// A test is judged after each lap, in which TCP can find its rate.
	lap = 600 * time.Millisecond
)

// TruceEvery is how often, by the wall clock, to call Truce.
const TruceEvery = 30 * time.Second

// Truce has a sender yield again, since the queue may have become the senders' own. Only if all do so together does it go.
func (b *Budget) Truce() { b.contest.on = false }

// contest finds a queue that is not the feed's, such as that of downloads, or one that holds only the acknowledgements.
// To yield to that helps nobody. It shows in that TCP, left to itself, gets more through than the node's whole feed.
type contest struct {
	stuck     time.Duration
	doublings int

	on      bool
	laps    int
	lapped  time.Duration
	arrived int64
}

// note takes the time since anything last arrived, and the feed's bytes a second. It reports whether to have no limit.
func (c *contest) note(p Path, elapsed time.Duration, feed float64) bool {
	elapsed = min(elapsed, time.Second)
	if c.on {
		c.judge(p, elapsed, feed)
		return c.on
	}
	if p.queue() <= 0 {
		c.stuck = max(c.stuck-calmWeight*elapsed, 0)
	} else if p.Waiting {
		c.stuck += elapsed
	}
	if c.stuck >= min(max(time.Duration(feed/feedPerSecond*float64(time.Second)), leastStuck), mostStuck)<<c.doublings {
		*c = contest{on: true, doublings: c.doublings}
	}
	return c.on
}

func (c *contest) judge(p Path, elapsed time.Duration, feed float64) {
	if c.lapped, c.arrived = c.lapped+elapsed, c.arrived+p.Arrived; c.lapped < lap {
		return
	}
	won := float64(c.arrived)/c.lapped.Seconds() >= feed
	if won {
		c.doublings = 0
	} else if c.laps == 0 {
		c.doublings = min(c.doublings+1, mostDoublings)
	}
	c.laps, c.lapped, c.arrived = c.laps+1, 0, 0
	c.on = won
}
