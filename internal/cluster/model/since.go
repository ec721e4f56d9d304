package model

import (
	"math"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// LacksSince reports a commit that names the one before it by prevData alone.
func (c *Claim) LacksSince() bool {
	return c.Kind == ClaimCommit && c.Since == 0 && !c.PrevData.IsZero()
}

// AsSync, as an OrderRecord's Since, says that the commit follows nothing that consumers have. It needs Version3.
const AsSync tid.TID = math.MaxUint64

// AsPlainSync is AsSync in the layout of event.AsPlainSync. It needs Version5.
const AsPlainSync = AsSync - 1

// WithSince returns the event with an OrderRecord's Since filled in. It copies the event, unless since is 0.
func (e StoredEvent) WithSince(since tid.TID) StoredEvent {
	switch since {
	case 0:
	case AsSync:
		e.Before, e.After = event.CommitAsSync(e.Before, e.After)
	case AsPlainSync:
		e.Before, e.After = event.AsPlainSync(e.Before, e.After)
	default:
		e.After = event.FillSince(e.After, since)
	}
	return e
}
