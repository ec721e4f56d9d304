package upkeep

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

const rivalWarning = "another relay writes to the same --archive, from a copy of a data folder or an older state: stop one of them; nothing is deleted there until an hour after that"

// hasRival reports whether another history has written to the archive beside this one, and not before it. Each still needs
// the segments that they have in common, and neither can tell which is the copy, so neither may delete anything.
// This finds an earlier release too, which knows of no lease. A copy of the prefix dates every object anew, so the events in one must be later than the jump too.
func hasRival(summary *state.Summary, offered *control.Orphans) bool {
	written := map[model.ExtentID]time.Time{}
	for _, object := range offered.Recent {
		if object.ID > summary.LastExtent {
			return true
		}
		written[object.ID] = object.At
	}
	return slices.ContainsFunc(offered.Runs, func(run model.Segment) bool {
		return slices.ContainsFunc(summary.Unknown, func(skipped ledger.UnknownIDs) bool {
			return skipped.Has(run.ID) && !skipped.At.IsZero() && written[run.ID].After(skipped.At) && run.LastMicros > skipped.At.UnixMicro()
		})
	})
}

// Rival reports what the last sweep of the whole archive found.
func (o *Orphans) Rival() bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.rival
}

// hasRival reports whether the archive's lease or its uploads show one.
func (l *Leader) hasRival() bool {
	return l.orphans.Rival() || slices.ContainsFunc(l.State.Summary().View.Nodes, func(n model.Node) bool { return !n.Down && l.Vitals(n.ID).Archive.Rival })
}

// hasNewRival reports one that the state has yet to note. No warning comes before that, since a restart may follow it at once.
func (l *Leader) hasNewRival() bool {
	summary := l.State.Summary()
	return summary.View.Reached(model.Version5) && !summary.Rivalled && l.hasRival()
}

// history is model.ArchiveStatus.History. The list of jumps forgets those that have left the window, and this one does not.
func history(summary *state.Summary) model.Seq {
	if len(summary.Unknown) == 0 {
		return 1
	}
	return max(model.Seq(summary.Unknown[len(summary.Unknown)-1].Last), 1)
}
