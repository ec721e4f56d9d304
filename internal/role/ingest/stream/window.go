package stream

import "time"

const (
	// WindowInterval is how often a Window takes a step.
	WindowInterval = 50 * time.Millisecond
	leastWindow    = 256 << 10
	firstWindow    = 1 << 20
	// queueTarget is the wait that a backlog may add. It is well below what makes a writer give up on a store.
	queueTarget = 120 * time.Millisecond
	// The quickest write is remembered for one or two of these.
	bestSteps = int(time.Minute / WindowInterval)
)

// Window is how many bytes of backlog a node has on their way. A backlog would fill any queue,
// until stores seem dead and heartbeats come late. So the window shrinks when the work behind it waits.
type Window struct {
	size, most       float64
	best, bestBefore time.Duration
	steps            int
}

// NewWindow returns a small window that may grow to most.
func NewWindow(most int64) Window {
	return Window{size: float64(min(firstWindow, most)), most: float64(most)}
}

// Size is in bytes.
func (w *Window) Size() int64 { return int64(w.size) }

// Waits is what a node saw in one interval.
type Waits struct {
	Stored  time.Duration // for the quickest write that ended, or 0
	Storing time.Duration // for the slowest, ended or not
	Feed    time.Duration // for the node's own edge to get an event
	Full    bool          // a host waited for room in the window
}

// Step resizes the window. What a write takes at best is no queue, or a slow disk would starve.
func (w *Window) Step(waits Waits) {
	w.steps++
	if w.steps%bestSteps == 0 {
		w.best, w.bestBefore = 0, w.best
	}
	w.best = leastKnown(w.best, waits.Stored)
	best := leastKnown(w.best, w.bestBefore)
	strain := float64(max(waits.Storing, waits.Feed)-best) / float64(queueTarget+best)
	switch {
	case waits.Full && waits.Storing == 0: // the next event may be larger than the window
		w.size *= 1.1
	case strain > 1:
		w.size *= max(1-(strain-1)/10, 0.8)
	case !waits.Full:
	case strain < 0.25:
		w.size *= 1.3
	default:
		w.size *= 1 + (1-strain)/10
	}
	w.size = min(max(w.size, leastWindow), w.most)
}

func leastKnown(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
