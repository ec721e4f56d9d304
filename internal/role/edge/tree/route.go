package tree

import (
	"slices"
	"time"
)

const (
	// Silence is how long a parent may send nothing, not even a sign of life.
	Silence = 400 * time.Millisecond
	// The lag that makes a parent slow grows with depth, so that the edge next
	// to the trouble moves first and those below it need not.
	slowLag, slowLagPerLevel = 300 * time.Millisecond, 100 * time.Millisecond
	// returnAfter is how long an edge stays away from its first choice.
	returnAfter  = 30 * time.Second
	maxTrial     = 8 * time.Second
	promoteAfter = 5 * time.Second
)

// Route chooses among the sources of a place. Call Move before anything else.
type Route struct {
	place  Place
	choice int
	since  time.Time // when the source was chosen
	// A source that lags is on trial, and is left unless the lag has shrunk by
	// the end. Trials lengthen while no source helps: our own link may be the cause.
	trial     time.Duration
	trialEnds time.Time
	trialLag  time.Duration
}

// Source is the present choice.
func (r *Route) Source() Source { return r.place.Sources[r.choice] }

// Standby is the edge to hedge with, or Stores if there is none.
func (r *Route) Standby() Source {
	for _, source := range slices.Concat(r.place.Sources[r.choice+1:], r.place.Sources[:r.choice]) {
		if source != Stores {
			return source
		}
	}
	return r.place.Peer
}

// Move takes a new place, and reports whether the source changed.
func (r *Route) Move(place Place, now time.Time) bool {
	if slices.Equal(place.Sources, r.place.Sources) {
		r.place = place
		return false
	}
	changed := r.place.Sources == nil || r.Source() != place.Sources[0]
	*r = Route{place: place, since: now}
	return changed
}

// Fail moves on from a source whose stream has ended.
func (r *Route) Fail(now time.Time) { r.choose((r.choice+1)%len(r.place.Sources), now) }

// Promote makes the standby the source, for an edge that has used up its hedges. It does so
// seldom, since the edge's own link may be the cause, and reports whether it did.
func (r *Route) Promote(now time.Time) bool {
	standby := slices.Index(r.place.Sources, r.Standby())
	if standby < 0 || standby == r.choice || now.Sub(r.since) < promoteAfter {
		return false
	}
	r.choose(standby, now)
	return true
}

// Observe takes the time of the source's last message and how far the edge is
// behind the leader. It reports whether the source changed.
func (r *Route) Observe(now, heard time.Time, lag time.Duration) bool {
	switch {
	case len(r.place.Sources) == 1:
		return false
	case r.Source() != Stores && now.Sub(heard) > Silence && now.Sub(r.since) > Silence:
		r.Fail(now)
	case r.failsTrial(now, lag):
		r.trial = min(max(2*r.trial, slowLag), maxTrial)
		r.Fail(now)
	case r.choice != 0 && now.Sub(r.since) > returnAfter:
		r.choose(0, now)
	default:
		return false
	}
	return true
}

func (r *Route) failsTrial(now time.Time, lag time.Duration) bool {
	if lag < slowLag+time.Duration(r.place.Depth)*slowLagPerLevel {
		r.trialEnds = time.Time{}
		if now.Sub(r.since) > maxTrial {
			r.trial = 0
		}
		return false
	}
	if now.Before(r.trialEnds) {
		return false
	}
	if !r.trialEnds.IsZero() && lag >= r.trialLag {
		return true
	}
	length := max(r.trial, slowLagPerLevel)
	if now.Sub(r.since) < Silence {
		length = max(length, Silence) // the lag is inherited, and the stream is still starting
	}
	r.trialEnds, r.trialLag = now.Add(length), lag
	return false
}

func (r *Route) choose(choice int, now time.Time) {
	r.choice, r.since, r.trialEnds = choice, now, time.Time{}
}
