package flow

import "time"

const (
	// queueTarget is the wait that a full window may add to the way from the queue to the receipt.
	queueTarget = 80 * time.Millisecond
	// The first items after a change meet the old queue, so they are not timed.
	settling = 20 * time.Millisecond
	// leastWindow has room for a few of the largest records.
	leastWindow = 4 << 20
	// An unused window shrinks, since an outage fills it and its end lets all of that out at once.
	unusedDecay = 0.98
	// A probe is one round trip with a window too small to make a queue.
	probeWindow, probeInterval = leastWindow / 4, 10 * time.Second
	probeDoubts                = 4
	// slowQuorum is how much longer commits may take without slowing live hosts. The end of an outage lets that much out at once.
	slowQuorum = 600 * time.Millisecond
	// If most consumers stay overloadDelay behind for overloadAfter, they cannot follow the live hosts. A lost node's catch up sooner.
	overloadDelay, overloadAfter = 300 * time.Millisecond, 3 * time.Second
)

// window bounds the bytes between the queue and their receipts, so that the node reads as fast as its
// cores, the stores and the sequencer finish, and no faster. It is resized once in each round trip.
type window struct {
	size, most, used int
	submitted        int // of those used, the bytes that the leader has
	// slack is how many of those do not count.
	slack    int
	followed time.Time // when the consumers last kept up
	// base is what a trip takes with no queue. A slow disk or a far store must not shrink the window.
	base            time.Duration
	resized, probed time.Time
	filled          bool // since it was resized
	probing         bool
	doubts          int // trips in a row that call for a probe
}

func (w *window) limit() int {
	if w.probing {
		return min(probeWindow, w.size)
	}
	return w.size
}

// giveSlack takes the bytes a second of the node's live hosts, and the delay that most consumers have.
// To heed a few, as a drain does, would make live hosts late for all the others.
func (w *window) giveSlack(live float64, delay time.Duration, now time.Time) {
	if delay < overloadDelay {
		w.followed = now
	}
	if w.slack = 0; now.Sub(w.followed) < overloadAfter {
		w.slack = max(int(live*slowQuorum.Seconds())-max(w.size-leastWindow, 0), 0)
	}
}

func (w *window) confirm(trip time.Duration, began, now time.Time) {
	if began.Sub(w.resized) < settling {
		return
	}
	if trip = max(trip, time.Microsecond); w.base == 0 || trip < w.base || w.probing {
		w.base = trip
	}
	allowed := w.base + max(queueTarget, w.base/2)
	change := 1.0
	if w.filled && !w.probing {
		change = min(max(float64(allowed)/float64(trip), 0.7), 2)
	} else if 4*w.used < w.size && !w.probing {
		change = unusedDecay
	}
	w.size = min(max(int(float64(w.size)*change), leastWindow), w.most)
	// A window that stays full hides the base, which may have risen or fallen.
	// A few slow trips may be a stall, after which the hosts need all of the window.
	doubtful := w.filled && (trip > allowed && w.size <= leastWindow || w.base > queueTarget)
	if w.doubts++; !doubtful {
		w.doubts = 0
	}
	if w.probing = w.doubts >= probeDoubts && now.Sub(w.probed) > probeInterval; w.probing {
		w.probed = now
	}
	w.resized, w.filled = now, false
}
