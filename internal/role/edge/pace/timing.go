package pace

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// A consumer whose write has waited stalledAfter is not reading. It says
	// nothing about the edge's load.
	stalledAfter = 2 * time.Second
	// A live consumer is late once it has been owed an event for lateAfter, and
	// is no longer live after notLiveAfter.
	LateAfter    = 500 * time.Millisecond
	notLiveAfter = 30 * time.Second
)

// Timing is how promptly a consumer is being served. It is safe for concurrent use.
type Timing struct {
	mu        sync.Mutex
	wasLive   bool
	inHistory bool
	owedSince time.Time     // zero at the head
	busySince time.Time     // zero between writes
	delay     time.Duration // the worst of this period, beyond the pause between writes
	slip      Slip
	// It has not been at the head since left, and has waited so long for its socket meanwhile.
	left   time.Time
	waited time.Duration
	// lag is in log time. One that grows shows an overload also among those who have never reached the head.
	lag, bestLag time.Duration
}

// AtHead notes that the consumer is owed nothing.
func (t *Timing) AtHead() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wasLive, t.inHistory, t.owedSince, t.slip = true, false, time.Time{}, 0
	t.left, t.waited = time.Time{}, 0
}

// Writing takes when the edge learnt of the first event, or zero for history.
func (t *Timing) Writing(now, seen time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.busySince, t.inHistory, t.left = now, seen.IsZero(), cmp.Or(t.left, now)
	if !t.inHistory {
		t.owedSince = seen
	} else if t.owedSince.IsZero() {
		t.owedSince = now
	}
}

// Wrote ends what Writing began.
func (t *Timing) Wrote(now, seen time.Time, pause time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.busySince = time.Time{}
	if !seen.IsZero() {
		t.delay = max(t.delay, now.Sub(seen)-pause)
	}
}

// Slipped takes the arguments of Slip.After, and returns the slip so far.
func (t *Timing) Slipped(waited, passed time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.slip, t.waited = t.slip.After(waited, passed), t.waited+waited
	return time.Duration(t.slip)
}

// Blocked is how long the present write has waited, or 0.
func (t *Timing) Blocked(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return now.Sub(cmp.Or(t.busySince, now))
}

// Census sums up the consumers over one period.
type Census struct {
	Live, Late, Laggards, Stalled int
	// Starved is the most ground that a live consumer has lost while it waited for the edge, and not for its own socket.
	Starved time.Duration

	delays []time.Duration // of all that read
	// The weight of all that read, and the number and weight of those that are falling behind.
	weight, falling, fallingWeight int
	lost                           []time.Duration // by the live ones, each as often as its weight
}

// Count adds a consumer, given the weight of its bytes, its log time and the head's. It starts its next period, and reports whether it is falling behind.
// One that is near the head is live even if it has yet to reach it: after an outage, few of those who come back ever would.
func (c *Census) Count(t *Timing, weight int, at, head time.Duration, now time.Time) (falling bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	near := at > 0 && (head-at).Abs() < notLiveAfter
	if at > 0 && head > 0 {
		lag := max(head-at, time.Nanosecond)
		t.lag, t.bestLag = lag, min(cmp.Or(t.bestLag, lag), lag)
	}
	delay := t.delay
	t.delay = 0
	older := func(since time.Time, age time.Duration) bool { return !since.IsZero() && now.Sub(since) > age }
	if older(t.busySince, stalledAfter) {
		c.Stalled++
		return false
	}
	if t.inHistory {
		c.Laggards++
	}
	late := older(t.owedSince, LateAfter)
	recent := t.wasLive && !older(t.owedSince, notLiveAfter)
	if t.inHistory { // the edge does not know when these events were new
		delay = t.lag
	} else if late {
		delay = max(delay, now.Sub(t.owedSince))
	}
	c.delays, c.weight = append(c.delays, delay), c.weight+weight
	if near || recent {
		lost := min(delay, t.lag-t.bestLag)
		c.Live, c.lost = c.Live+1, append(c.lost, slices.Repeat([]time.Duration{lost}, weight)...)
		if late {
			c.Late++
		}
		if blocked := now.Sub(cmp.Or(t.busySince, now)); 2*(t.waited+blocked) < now.Sub(cmp.Or(t.left, now)) {
			c.Starved = max(c.Starved, lost)
		}
	}
	if falling = (recent || t.lag > t.bestLag+LateAfter) && late || time.Duration(t.slip) > LateAfter; falling {
		c.falling, c.fallingWeight = c.falling+1, c.fallingWeight+weight
	}
	return falling
}

// Overloaded reports that several consumers, with a fifth of the bytes, are falling behind. A full link fails the largest first.
func (c *Census) Overloaded() bool { return c.falling > 1 && 5*c.fallingWeight > c.weight }

// Delay is the median consumer's, so that a few with poor links do not speak for the edge. Those far
// behind count, or a backlog that had buried them all would meet no limit.
func (c *Census) Delay() time.Duration { return percentile(c.delays, 50) }

// Tail is the most ground lost by those who take nine tenths of the live bytes.
func (c *Census) Tail() time.Duration { return percentile(c.lost, 90) }

func percentile(delays []time.Duration, percent int) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)*percent/100]
}
