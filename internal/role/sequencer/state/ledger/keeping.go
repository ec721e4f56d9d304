package ledger

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// UnknownIDs are those above After, up to Last, whose files another history may have written.
type UnknownIDs struct {
	After, Last model.ExtentID
	Since       time.Duration // log time
	At          time.Time     `cbor:",omitzero"` // of the jump that skipped them, if one did
	// Expired is set one retention later, and their files are then kept no longer.
	Expired bool `cbor:",omitempty"`
	// Redactions were made before those files were begun, so they hold nothing that those cover.
	// The erasure of any later one ends their keeping, also on a store that turns up after it.
	Redactions uint64 `cbor:",omitempty"`
	// Restored is set if a restore went back from them.
	Restored bool `cbor:",omitempty"`
}

// Has reports whether an id is one of them.
func (u UnknownIDs) Has(id model.ExtentID) bool { return u.After < id && id <= u.Last }

// IsUnknown reports whether a file that the state does not name is to be kept all the same.
func (t *Totals) IsUnknown(id model.ExtentID) bool { return t.IsUnknownAfter(id, 0) }

// IsUnknownAfter is IsUnknown for when at least so many redactions are erased.
func (t *Totals) IsUnknownAfter(id model.ExtentID, erased uint64) bool {
	erased = max(erased, t.Redactions.Erased)
	return slices.ContainsFunc(t.Unknown, func(u UnknownIDs) bool { return !u.Expired && erased <= u.Redactions && u.Has(id) })
}

// MayHaveUnknown reports whether any id is.
func (t *Totals) MayHaveUnknown() bool {
	return len(t.Unknown) > 0 && !t.Unknown[len(t.Unknown)-1].Expired
}

// RetentionDelay is the time that an operator has to notice a mistaken retention, and a voter to return.
const RetentionDelay = 5 * time.Minute

// Retention is how long events are kept.
type Retention struct {
	Kept time.Duration
	// Lower is what the voters want, if that is less, and Stood is for how long they have.
	Lower, Stood time.Duration `cbor:",omitempty"`
}
