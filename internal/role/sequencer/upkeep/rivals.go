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
// A copy of the prefix dates every object anew, so the events in one must be later than the jump too.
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

// tooEarly reports that a rival with traffic may not have uploaded since the last jump. Its pace shows in the segments from before that.
func tooEarly(s State, offered *control.Orphans) bool {
	const samples, usualSpan, uploadTime = 8, 30 * time.Second, 2 * time.Second
	summary := s.Summary()
	if offered.Store != 0 || len(offered.Files) == 0 || !summary.MayHaveUnknown() {
		return false
	}
	jump := summary.Unknown[len(summary.Unknown)-1]
	var spans []time.Duration
	for segment := range s.SegmentsAbove(0) {
		if segment.Last < model.Seq(jump.Last) {
			spans = append(spans[max(len(spans)-samples+1, 0):], segment.LastTime-segment.FirstTime)
		}
	}
	// Nobody has said that a history which went on from this state is over, unless the jump followed a restore.
	restored := slices.ContainsFunc(summary.Unknown, func(u ledger.UnknownIDs) bool { return u.After == u.Last && u.Last == jump.After })
	for _, run := range offered.Runs {
		if jump.Has(run.ID) {
			spans = append(spans, run.LastTime-run.FirstTime)
		}
		if jump.Has(run.ID) && !restored {
			spans = append(spans, usualSpan)
		}
	}
	return summary.Now-jump.Since < 2*slices.Max(append(spans, 0))+uploadTime
}

// Rival reports what the last sweep of the whole archive found.
func (o *Orphans) Rival() bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.rival
}
