package upkeep

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

const rivalWarning = "another relay writes to the same --archive, from a copy of a data folder or an older state: stop one of them; nothing is deleted there until an hour after that"

// hasRival reports whether another history has written to the archive beside this one, and not before it. Each still needs
// the segments that they have in common, and neither can tell which is the copy, so neither may delete anything.
func hasRival(summary *state.Summary, recent []control.Written) bool {
	return slices.ContainsFunc(recent, func(object control.Written) bool {
		return object.ID > summary.LastExtent || slices.ContainsFunc(summary.Unknown, func(skipped ledger.UnknownIDs) bool {
			return skipped.Has(object.ID) && !skipped.At.IsZero() && object.At.After(skipped.At)
		})
	})
}

// Rival reports what the last sweep of the whole archive found.
func (o *Orphans) Rival() bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.rival
}
