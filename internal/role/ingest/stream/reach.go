package stream

import (
	"time"

	"driftwood.example/driftwood/internal/system/backoff"
)

const (
	// LookInterval is how often a Reach is to be told of the frames that came.
	LookInterval = 100 * time.Millisecond
	// ProbeTimeout is how long a dial has to show that the outside can be reached.
	ProbeTimeout = 2 * time.Second

	// A node that has had no frame can probe only the directory, whose outage must not count against it afterwards.
	retryEvery = 300 * time.Millisecond
	// freshFor is how long a success shows that a peer which fails is alone in that.
	freshFor   = time.Second
	usualLooks = 16
	// A link that has lost one direction still brings a trickle, until each socket's window is full.
	trickle = 1.0 / 4
)

// Probes go to other people's servers, so they grow rarer for as long as no frame comes.
var probeGaps = backoff.Doubling{First: 300 * time.Millisecond, Most: 5 * time.Second}

// Reach times how long a node has been cut off from its hosts. A probe tells that from hosts that are quiet.
type Reach struct {
	usual     float64   // frames in a look
	quiet     time.Time // since when there have been far fewer
	unreached time.Time // since when a probe is owed an answer
	reached   time.Time // by a frame or a probe
	probed    time.Time
	gap       time.Duration
}

// Look takes the number of frames since the last look, and reports whether to probe now.
func (r *Reach) Look(now time.Time, frames int64) (probe bool) {
	flowing := float64(frames) > r.usual*trickle
	r.usual += (float64(frames) - r.usual) / usualLooks
	switch {
	case flowing:
		r.quiet, r.gap = time.Time{}, 0
		r.Reached(now)
	case r.quiet.IsZero():
		r.quiet = now
	case now.Sub(r.probed) >= r.nextProbe():
		r.probed, r.gap = now, probeGaps.Next(r.gap)
		if r.unreached.IsZero() {
			r.unreached = now
		}
		return true
	}
	return false
}

func (r *Reach) nextProbe() time.Duration {
	switch {
	case r.unreached.IsZero():
		return r.gap
	case r.usual == 0:
		return retryEvery
	}
	return probeGaps.Most
}

// Reached reports that a probe has succeeded.
func (r *Reach) Reached(now time.Time) { r.reached, r.unreached = now, time.Time{} }

// Wait is how long neither frames nor a probe have come through, or 0 if nothing has been tried lately.
func (r *Reach) Wait(now time.Time) time.Duration {
	switch {
	case !r.unreached.IsZero():
		return now.Sub(r.unreached)
	case now.Sub(r.reached) < freshFor:
		return time.Microsecond
	}
	return 0
}
