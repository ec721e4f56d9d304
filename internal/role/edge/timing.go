package edge

import (
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/role/edge/pace"
)

const (
	// A consumer whose write has waited stalledAfter is not reading. It says
	// nothing about the edge's load.
	stalledAfter = 2 * time.Second
	// A live consumer is late once it has been owed an event for lateAfter, and
	// is no longer live after notLiveAfter.
	lateAfter    = 500 * time.Millisecond
	notLiveAfter = 30 * time.Second
)

// timing is how promptly a consumer is being served. It is safe for concurrent use.
type timing struct {
	mu        sync.Mutex
	wasLive   bool
	inHistory bool
	owedSince time.Time     // zero at the head
	busySince time.Time     // zero between writes
	delay     time.Duration // the worst of this period, beyond the pause between writes
	slip      pace.Slip
	// lag is in log time. One that grows shows an overload also among those who have never reached the head.
	lag, bestLag time.Duration
}

func (t *timing) atHead() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wasLive, t.inHistory, t.owedSince, t.slip = true, false, time.Time{}, 0
}

// writing takes when the edge learnt of the first event, or zero for history.
func (t *timing) writing(now, seen time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.busySince, t.inHistory = now, seen.IsZero()
	if !t.inHistory {
		t.owedSince = seen
	} else if t.owedSince.IsZero() {
		t.owedSince = now
	}
}

func (t *timing) wrote(now, seen time.Time, pause time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.busySince = time.Time{}
	if !seen.IsZero() {
		t.delay = max(t.delay, now.Sub(seen)-pause)
	}
}

func (t *timing) lags(by time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lag == 0 {
		t.bestLag = by
	}
	t.lag, t.bestLag = max(by, time.Nanosecond), min(t.bestLag, by)
}

// slipped takes the arguments of Slip.After, and returns the slip so far.
func (t *timing) slipped(waited, passed time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.slip = t.slip.After(waited, passed)
	return time.Duration(t.slip)
}

// census sums up the consumers over one period.
type census struct {
	live, late, laggards, stalled int
	delays                        []time.Duration // of the live ones
}

// count adds a consumer, starts its next period, and reports whether it is falling behind. One that is near
// the head is live even if it has yet to reach it: after an outage, few of those who come back ever would.
func (c *census) count(t *timing, near bool, now time.Time) (falling bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delay := t.delay
	t.delay = 0
	older := func(since time.Time, age time.Duration) bool { return !since.IsZero() && now.Sub(since) > age }
	if older(t.busySince, stalledAfter) {
		c.stalled++
		return false
	}
	if t.inHistory {
		c.laggards++
	}
	late := older(t.owedSince, lateAfter)
	recent := t.wasLive && !older(t.owedSince, notLiveAfter)
	if near || recent {
		c.live++
		if late {
			c.late++
			delay = max(delay, now.Sub(t.owedSince))
		}
		if t.inHistory { // the edge does not know when these events were new
			delay = t.lag
		}
		c.delays = append(c.delays, delay)
	}
	return (recent || t.lag > t.bestLag+lateAfter) && late || time.Duration(t.slip) > lateAfter
}

func (c *census) mostlyLate() bool { return 2*c.late > c.live }

// delay is the median live consumer's, so that a few with poor links do not speak for the edge.
// All but the slowest tenth count too, for an eighth of theirs, so that no common form of the feed is left behind.
func (c *census) delay() time.Duration {
	if len(c.delays) == 0 {
		return 0
	}
	slices.Sort(c.delays)
	last := len(c.delays) - 1
	return max(c.delays[last/2], c.delays[last*9/10]/8)
}
