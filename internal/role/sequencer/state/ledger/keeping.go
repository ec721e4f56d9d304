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
}

// IsUnknown reports whether a file that the state does not name is to be kept all the same.
func (t *Totals) IsUnknown(id model.ExtentID) bool {
	return slices.ContainsFunc(t.Unknown, func(u UnknownIDs) bool { return u.After < id && id <= u.Last })
}

// RetentionDelay is the time that an operator has to notice a mistaken retention, and a voter to return.
const RetentionDelay = 5 * time.Minute

// Retention is how long events are kept.
type Retention struct {
	Kept time.Duration
	// Lower is what the voters want, if that is less, and Stood is for how long they have.
	Lower, Stood time.Duration `cbor:",omitempty"`
}
