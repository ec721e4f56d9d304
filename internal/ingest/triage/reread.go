package triage

import (
	"slices"

	"driftwood.example/driftwood/internal/model"
)

// reread reports a commit that the host's last reader has probably relayed. One waiting event
// holds the cursor for half a minute, and the next reader must get through all that followed it.
func (it *Item) reread() bool {
	return it.Err == nil && it.signed() && it.Source.claimed.Covers(it.Position)
}

// skipRelayed drops, unverified and unstored, the commits that the sequencer would only call replays.
func (c *Core) skipRelayed(l *line, relayed model.Relayed) {
	l.items = slices.DeleteFunc(l.items, func(it *Item) bool {
		// An item at a later stage may be in a verifier's hands.
		if !it.stage.needsIdentity() || !it.reread() || !relayed.Includes(l.source.ID, it.Position.Epoch, it.Event.Seq, it.Event.Rev) {
			return false
		}
		it.enter(ready)
		c.discard(it)
		return true
	})
}
