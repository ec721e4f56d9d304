package triage

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/sig"
)

// No commit goes out behind an inactive status. So that waits behind commits that have failed with the present key, in case the directory is late.

// keyPatience bounds the wait, since those commits may never verify, and the status may be a takedown.
// One lookup then has the last word, since an idle relay reads the change feed only seldom.
const keyPatience = time.Minute

// awaitsKey reports such a status at the front of a line, and when that lookup is due.
func (l *line) awaitsKey(now time.Time) (lookup time.Time, waits bool) {
	if len(l.items) == 0 {
		return lookup, false
	}
	it := l.items[0]
	if it.Event.Kind != event.Account || it.Event.Active || it.Err != nil {
		return lookup, false
	}
	a := l.gone()
	if a == nil || a.gone.BadKey == (sig.Key{}) || a.gone.LastRev <= a.moot || !a.precedes(it) {
		return lookup, false
	}
	lookup = it.Read.Add(keyPatience)
	keyIsInUse := l.provenKey == a.gone.BadKey && l.provenSerial > it.serial
	looked := l.stall != nil && !l.stall.looked.Before(lookup)
	return lookup, !keyIsInUse && !looked && now.Sub(lookup) < patience
}

// tendPause frees the frames that are refused behind such a status, which would otherwise pause its host.
func (c *Core) tendPause(l *line, lookup, now time.Time) {
	for _, it := range l.items {
		if it.isRefused() {
			c.strip(it)
		}
	}
	if !now.Before(lookup) {
		c.owe(l, lookup, now)
	}
}
