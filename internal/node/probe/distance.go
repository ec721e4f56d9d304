package probe

import (
	"cmp"
	"time"
)

const (
	// A link's distance is its best round trip in the last one to two periods, so a route that has grown longer for good is accepted in the end.
	bestPeriod = 30 * time.Minute
	// Routes between regions change often. One is accepted sooner, unless it is too long to carry the feed in time.
	routePeriod                 = 15 * time.Second
	shortestRoute, longestRoute = 25 * time.Millisecond, 300 * time.Millisecond
)

// distance is what a link takes when nothing is wrong with it. The zero value is ready.
type distance struct {
	before, latest time.Duration // the best of two periods
	since          time.Time     // when the latest began
}

// note takes a round trip, and returns the distance.
func (d *distance) note(trip time.Duration, now time.Time) time.Duration {
	period := bestPeriod
	if min(d.before, d.latest) > shortestRoute && trip <= longestRoute {
		period = routePeriod
	}
	trip = max(trip, 1)
	if d.since.IsZero() || now.Sub(d.since) > period {
		d.before, d.latest, d.since = cmp.Or(d.latest, trip), trip, now
	}
	d.latest = min(d.latest, trip)
	return min(d.before, d.latest)
}
