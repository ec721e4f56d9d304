package upkeep

import (
	"cmp"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/deletion"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// This file finds the facts by which package deletion judges the files that the state does not list. The archive is holder 0.

// factsOf leaves out what only an offer shows: whether the window is read from the file, and whether its room is wanted.
func factsOf(summary *state.Summary, holder model.NodeID, file control.OrphanFile) deletion.File {
	facts := deletion.File{Replaced: !mayHoldTheWindow(summary, file), AwaitsWord: holder == 0 && summary.AwaitsWord()}
	last := file.Last
	switch named := namedFile(summary, holder, file); {
	case named.Kept:
		facts.Backup = deletion.NamesRecords
	case named.ID != 0:
		facts.Backup, last = deletion.NamesEvents, named.Last
		facts.Redacted = named.Redactions < summary.Bounds.Redactions.Made
	case summary.IsUnknown(file.ID), holder == 0 && isLater(summary, file):
		facts.Backup = deletion.MayName
	}
	facts.Expired = 0 < last && last <= summary.Bounds.Trimmed
	return facts
}

// namedFile gives the zero value unless this relay has replaced a file, and keeps a holder's copy for a backup.
func namedFile(summary *state.Summary, holder model.NodeID, file control.OrphanFile) storage.ReplacedFile {
	named := summary.Replaced.File(file.ID)
	switch {
	case holder == 0 && named.History != file.History: // another history has issued the same id
	case holder != 0 && named.Backup == 0:
	case !named.Kept && summary.IsUnknown(file.ID): // another history may have gone on writing it
	default:
		return named
	}
	return storage.ReplacedFile{}
}

// mayHoldTheWindow reports a file that could not be read, and may have events that no file of this history has.
func mayHoldTheWindow(summary *state.Summary, file control.OrphanFile) bool {
	unread := file.Problem != "" || file.Damaged
	return unread && awaitsOrphans(&summary.Bounds, file.ID) && !summary.Replaced.File(file.ID).Kept
}

// judge applies the rule to an offer, of which some files are read. It returns those that stay, and those
// of them that are spared: kept for a backup, or because they could not be read. Both are by id.
func judge(summary *state.Summary, offered *control.Orphans, read []model.ExtentID) (keep []model.ExtentID, spared []control.OrphanFile) {
	short := offered.Short
	for _, file := range slices.SortedFunc(slices.Values(offered.Files), func(a, b control.OrphanFile) int { return cmp.Compare(a.ID, b.ID) }) {
		facts := factsOf(summary, offered.Store, file)
		_, isRead := slices.BinarySearch(read, file.ID)
		facts.Replaced = facts.Replaced && !isRead
		facts.RoomWanted = short > 0 && file.Problem == ""
		if offered.Store == 0 && facts.Backup == deletion.MayName && facts.Replaced && isLater(summary, file) {
			facts.Expired = facts.Expired || expired(&summary.Bounds, offered.Runs, file)
		}
		if deletion.Judge(facts) == deletion.Delete {
			if facts.Backup != deletion.NamesNot {
				short -= int64(file.Size)
			}
			continue
		}
		keep = append(keep, file.ID)
		if !isRead && (facts.Backup != deletion.NamesNot || !facts.Replaced) {
			spared = append(spared, file)
		}
	}
	return keep, spared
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

// eachUnknown is eachSpared without the files that this relay has replaced itself.
func (o *Orphans) eachUnknown(summary *state.Summary, visit func(holder model.Node, file control.OrphanFile)) {
	o.eachSpared(summary.View, func(holder model.Node, file control.OrphanFile) {
		if namedFile(summary, holder.ID, file).ID == 0 {
			visit(holder, file)
		}
	})
}

// Unread says, for each holder that is up, why a file that may hold events of the window cannot be read.
func (o *Orphans) Unread(summary *state.Summary) (problems []string) {
	const problem = "%s has a file that may hold events of the window, and cannot be read: %s"
	told := map[model.NodeID]bool{}
	o.eachUnknown(summary, func(holder model.Node, file control.OrphanFile) {
		if file.Problem != "" && !holder.Down && !told[holder.ID] {
			told[holder.ID] = true
			problems = append(problems, fmt.Sprintf(problem, holder.Addr, file.Problem))
		}
	})
	return problems
}

// Count counts the files that are kept only because the state does not know them, and those that are kept only for a backup.
func (o *Orphans) Count(summary *state.Summary) (unknown, replaced control.FileCount) {
	o.eachSpared(summary.View, func(holder model.Node, file control.OrphanFile) {
		count := &unknown
		if namedFile(summary, holder.ID, file).ID != 0 {
			count = &replaced
		}
		count.Files++
		count.Bytes += int64(file.Size)
	})
	return unknown, replaced
}

// reserved is the size of a store's spared files whose room the feed cannot have.
func (o *Orphans) reserved(summary *state.Summary, store model.NodeID) (size int64) {
	for _, file := range o.sparedOn(store) {
		if namedFile(summary, store, file).Kept {
			size += int64(file.Size)
		}
	}
	return size
}

// unsettled reports that the archive needs another sweep: the window needs a file or may, one has yet
// to be searched for so many redactions, or one is gone whose late upload may have to be stopped.
func (o *Orphans) unsettled(summary *state.Summary, redactions uint64) bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.rewrote || len(o.offers[0])+len(o.standby) > 0 || slices.ContainsFunc(o.spared[0], func(file control.OrphanFile) bool {
		return mayBeNeeded(summary, 0, file) || o.freeOf(summary, 0, file) < redactions
	})
}

// overdue reports that the archive has a file whose time is up.
func (o *Orphans) overdue(summary *state.Summary) bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return slices.ContainsFunc(o.spared[0], func(file control.OrphanFile) bool {
		return deletion.Judge(factsOf(summary, 0, file)) == deletion.Delete
	})
}
