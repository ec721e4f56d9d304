package plan

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
)

const (
	// A clock that falls behind by over usualDelay counts once it has kept that time, to within steadyWithin, for steadyFor.
	usualDelay, steadyWithin, steadyFor = 5 * time.Second, time.Second, 2 * time.Second
)

// dial is what another node's clock is taken to show. A heartbeat that has waited, as through a pause of this
// process or a partition, looks like one from a slow clock. But only a slow clock is behind by as much each time.
type dial struct {
	wall, believed reading
	behind         reading       // the first of the heartbeats that are not believed yet
	since          time.Duration // when that came, in the time that this process has run
}

func (d *dial) read(beat *control.Heartbeat, now time.Time, ran time.Duration) {
	wall := beat.Clock.Round(0)
	if !d.wall.at.IsZero() && d.wall.on(now).Sub(wall) > usualDelay {
		if d.behind.at.IsZero() || d.behind.on(now).Sub(wall).Abs() > steadyWithin {
			d.behind, d.since = reading{wall, now}, ran
		}
		if ran-d.since < steadyFor {
			return
		}
	}
	*d = dial{wall: reading{wall, now}, believed: reading{cmp.Or(beat.Believed, wall).Round(0), now}}
}
