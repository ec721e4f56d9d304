package triage

import (
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// reread reports a commit that has probably been relayed, by this reader or the last. One waiting event
// holds the cursor for half a minute, and the next reader must get through all that followed it.
func (it *Item) reread() bool {
	return it.Err == nil && it.signed() && (it.repeated || it.Source.claimed.Covers(it.Position))
}

// skipRelayed drops, unverified and unstored, the commits that the sequencer would only call replays.
func (c *Core) skipRelayed(l *line, relayed model.Relayed) {
	l.items = slices.DeleteFunc(l.items, func(it *Item) bool {
		// An item at a later stage may be in a verifier's hands.
		if !it.stage.needsIdentity() || !it.reread() {
			return false
		}
		switch c.claimed.foresee(it, relayed) {
		case judged:
			return false
		case marked:
			it.refuse(errOldRev)
			return false
		}
		l.source.reader.Recycle(it.Frame)
		it.Event, it.Frame = nil, nil
		it.enter(ready)
		c.discard(it)
		return true
	})
}

// endOldDoubts refuses the events that have had their patience under an earlier reader. Otherwise
// each move would begin the wait again, and a host that moves often would never advance its cursor.
// Ages come from the host's clock alone, which need not be right. An unknown account gets the whole
// wait again, since nothing would mark it.
func (l *line) endOldDoubts(now time.Time) {
	s := l.source
	for _, it := range l.items {
		if !s.claimed.Covers(it.Position) {
			return
		}
		if it.stage != doubted || it.deniedAt.IsZero() || it.Event.Time.IsZero() || errors.Is(it.doubt, errUnknownDID) {
			continue
		}
		if lastDenial := s.clock.Add(l.stall.answered.Sub(now)); lastDenial.Sub(it.Event.Time) >= patience {
			it.refuse(it.doubt)
		}
	}
}
