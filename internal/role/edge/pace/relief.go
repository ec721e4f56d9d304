package pace

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/system/backoff"
)

const (
	// MostRelieved is where sending a form plain begins to cost more than deflating it once. It counts consumers of every event.
	MostRelieved = 16

	// Waits are summed over reliefPeriod.
	reliefPeriod = 250 * time.Millisecond
	// A shortage outlasts its last sign by shortageLasts, since the relief itself ends those signs.
	shortageLasts = 5 * time.Second
)

// A link that has failed to carry plain messages is tried again after a bar. The first is short, since a
// client may only have stalled, and one that is barred makes its edge deflate every event.
var bars = backoff.Doubling{First: time.Second, Most: time.Minute}

// Shortage finds that an edge lacks cores: its writes to live consumers have had a line for nearly all of a period. The zero value is ready.
type Shortage struct {
	// Part, if set, is a smaller part of a period that counts.
	Part float64

	began  time.Time     // the period
	waited time.Duration // before that
	until  time.Time
}

// Observe takes for how long there has ever been such a line, and reports whether the cores are short.
func (s *Shortage) Observe(now time.Time, waited time.Duration) bool {
	if elapsed := now.Sub(s.began); elapsed >= reliefPeriod {
		if waited-s.waited > time.Duration(cmp.Or(s.Part, 0.9)*float64(elapsed)) {
			s.until = now.Add(shortageLasts)
		}
		s.began, s.waited = now, waited
	}
	return now.Before(s.until)
}

// Relief decides whether a consumer that has asked for permessage-deflate gets plain messages, which the
// protocol allows at any time. It does while that spares the edge's cores, if its link has the room. The zero value is ready.
type Relief struct {
	on     bool
	began  time.Time     // the period
	waited time.Duration // in that
	barred time.Time
	bar    time.Duration // the last, less the time for which the link has carried them since
}

// Wrote takes a write's wait for the socket, and reports whether it is time for Decide.
func (r *Relief) Wrote(now time.Time, waited time.Duration) (due bool) {
	r.waited += waited
	return now.Sub(r.began) >= reliefPeriod
}

// Decide ends a period. Spares says that plain messages would spare the edge's cores.
func (r *Relief) Decide(now time.Time, spares bool) {
	switch elapsed := now.Sub(r.began); {
	case r.on && 2*r.waited > elapsed:
		r.bar = bars.Next(r.bar)
		r.on, r.barred = false, now.Add(r.bar)
	case r.on:
		r.on, r.bar = spares, max(r.bar-elapsed, 0)
	default:
		r.on = spares && 4*r.waited < elapsed && !now.Before(r.barred)
	}
	r.began, r.waited = now, 0
}

// On reports whether to send plain messages.
func (r *Relief) On() bool { return r.on }
