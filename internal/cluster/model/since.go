package model

import (
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// LacksSince reports a commit that names the one before it by prevData alone.
func (c *Claim) LacksSince() bool {
	return c.Kind == ClaimCommit && c.Since == 0 && !c.PrevData.IsZero()
}

// WithSince returns the event with an OrderRecord's Since filled in. It copies the event, unless since is 0.
func (e StoredEvent) WithSince(since tid.TID) StoredEvent {
	if since != 0 {
		e.After = event.FillSince(e.After, since)
	}
	return e
}
