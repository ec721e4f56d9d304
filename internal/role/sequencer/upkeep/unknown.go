package upkeep

import (
	"cmp"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// spare returns those of the offered files that are kept although no event is read from them, by id.
//
// A file that this history did not retire is unknown, and is kept for one retention: the state may be the wrong one. It goes
// sooner as far as its store is short of room. But what could not be read may hold the window's own events.
func spare(summary *state.Summary, offered *control.Orphans, wanted []model.ExtentID) (spared []control.OrphanFile) {
	short := offered.Short
	for _, file := range slices.SortedFunc(slices.Values(offered.Files), func(a, b control.OrphanFile) int { return cmp.Compare(a.ID, b.ID) }) {
		_, read := slices.BinarySearch(wanted, file.ID)
		switch {
		case read:
		case offered.Store == 0 && 0 < file.Last && file.Last <= summary.Bounds.Trimmed: // expiry deletes it whoever wrote it, so it was not read
		case (file.Problem != "" || file.Damaged) && awaitsOrphans(&summary.Bounds, file.ID):
			spared = append(spared, file)
		case offered.Store == 0 && isLater(summary, file):
			if !expired(&summary.Bounds, offered.Runs, file) {
				spared = append(spared, file)
			}
		case !summary.IsUnknown(file.ID):
		case short > 0 && file.Problem == "":
			short -= int64(file.Size)
		default:
			spared = append(spared, file)
		}
	}
	return spared
}

// isLater reports an object of a history that began after this one's last jump, or so close to it that their ids meet.
func isLater(summary *state.Summary, file control.OrphanFile) bool {
	own := summary.History
	return file.ID > summary.LastExtent || file.History != 0 && file.History != own.ID && file.ID > model.ExtentID(own.Seq)
}

// expired reports that all events of a file are older than the window. A kept file goes with the events of its history.
func expired(bounds *control.Bounds, runs []model.Segment, file control.OrphanFile) bool {
	if model.IsKeptObject(file.Last) {
		return !slices.ContainsFunc(runs, func(run model.Segment) bool {
			return run.History == file.History && run.LastMicros >= bounds.TrimmedMicros
		})
	}
	var newest int64
	for _, run := range runs {
		if run.ID == file.ID {
			newest = max(newest, run.LastMicros)
		}
	}
	return newest != 0 && newest < bounds.TrimmedMicros
}

// awaitsOrphans reports whether a file is from before a jump, and some events before that are in no segment of this history yet.
func awaitsOrphans(bounds *control.Bounds, id model.ExtentID) bool {
	return slices.ContainsFunc(bounds.Jumps, func(j model.Jump) bool {
		return id <= model.ExtentID(j.Next) && bounds.Spent() < bounds.BeforeJumps(j.After)
	})
}

// eachSpared visits the spared files of the archive, at 0, and of the members.
func (o *Orphans) eachSpared(view *model.View, visit func(holder model.Node, file control.OrphanFile)) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	for _, holder := range append([]model.Node{{Addr: "the archive"}}, view.Nodes...) {
		for _, file := range o.spared[holder.ID] {
			visit(holder, file)
		}
	}
}

// Unread says, for each holder that is up, why a file that may hold events of the window cannot be read.
func (o *Orphans) Unread(view *model.View) (problems []string) {
	told := map[model.NodeID]bool{}
	o.eachSpared(view, func(holder model.Node, file control.OrphanFile) {
		if file.Problem != "" && !holder.Down && !told[holder.ID] {
			told[holder.ID] = true
			problems = append(problems, fmt.Sprintf("%s has a file that may hold events of the window, and cannot be read: %s", holder.Addr, file.Problem))
		}
	})
	return problems
}

// Unknown counts the files that are kept only because the state does not know them.
func (o *Orphans) Unknown(view *model.View) (unknown control.UnknownFiles) {
	o.eachSpared(view, func(_ model.Node, file control.OrphanFile) {
		unknown.Files, unknown.Bytes = unknown.Files+1, unknown.Bytes+int64(file.Size)
	})
	return unknown
}

// unsettled reports that the archive has a file that is kept only for now: the window needs it or may, or it has yet to be searched for so many redactions.
func (o *Orphans) unsettled(summary *state.Summary, redactions uint64) bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return len(o.offers[0])+len(o.standby) > 0 || slices.ContainsFunc(o.spared[0], func(file control.OrphanFile) bool {
		return mayBeNeeded(summary, file) || o.clean[held(0, file)] < redactions
	})
}

// overdue reports that the archive has a file whose time is up.
func (o *Orphans) overdue(summary *state.Summary) bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return slices.ContainsFunc(o.spared[0], func(file control.OrphanFile) bool {
		return !isLater(summary, file) && !summary.IsUnknown(file.ID)
	})
}
