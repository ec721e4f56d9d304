package triage

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// reread reports a commit that has probably been relayed, by this reader or the last.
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
		c.discardEvent(it)
		return true
	})
}
