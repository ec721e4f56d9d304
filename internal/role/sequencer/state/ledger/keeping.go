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
	// Expired is set in those that Version5 went on listing after their retention.
	Expired bool `cbor:",omitempty"`
	// Redactions were made before those files were begun.
	Redactions uint64 `cbor:",omitempty"`
}

// Has reports whether an id is one of them.
func (u UnknownIDs) Has(id model.ExtentID) bool { return u.After < id && id <= u.Last }

// IsUnknown reports whether a file that the state does not name is to be kept all the same.
func (t *Totals) IsUnknown(id model.ExtentID) bool { return t.UnknownRange(id).Last != 0 }

// UnknownRange is the newest that has an id and has not expired, or the zero value.
func (t *Totals) UnknownRange(id model.ExtentID) UnknownIDs {
	for _, u := range slices.Backward(t.Unknown) {
		if !u.Expired && u.Has(id) {
			return u
		}
	}
	return UnknownIDs{}
}

// MayHaveUnknown reports whether any id is.
func (t *Totals) MayHaveUnknown() bool {
	return len(t.Unknown) > 0 && !t.Unknown[len(t.Unknown)-1].Expired
}

// Moves are the nodes that began a history on a folder that was moved or copied. The list is replaced, never edited.
type Moves struct {
	History uint64
	Nodes   []model.NodeID
}

// RetentionDelay is the time that an operator has to notice a mistaken retention, and a voter to return.
const RetentionDelay = 5 * time.Minute

// Retention is how long events are kept.
type Retention struct {
	Kept time.Duration
	// Lower is what the voters want, if that is less, and Stood is for how long they have.
	Lower, Stood time.Duration `cbor:",omitempty"`
}
