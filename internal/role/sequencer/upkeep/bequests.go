package upkeep

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// A backup may need the spared files of a store that drains or is lost. The catalog has no row
// for them, so those that stay are told to fetch them, and then keep them as their own.

// bequest is a file of which some stores have yet to take a copy.
type bequest struct {
	model.Extent
	heirs []model.NodeID
}

// bequests are those for which a drain waits.
func (l *Leader) bequests(from model.Node) []bequest {
	if !from.Leaves() {
		return nil
	}
	return l.shortOfCopies(from)
}

// roomy returns the stores that stay, and are not in their last quarter: in all, and without the spared files that give way.
// Only the latter take such files. Another would delete them for room, and be told to fetch them again.
func (l *Leader) roomy(summary *state.Summary) (forLasting, forYielding []*model.Node) {
	stores := l.Stores()
	for i := range summary.View.Nodes {
		n := &summary.View.Nodes[i]
		if !n.Serves() || n.Leaves() || stores.Cramped[n.ID] {
			continue
		}
		yielding := -l.orphans.reserved(summary, n.ID)
		for _, file := range l.orphans.sparedOn(n.ID) {
			yielding += int64(file.Size)
		}
		forLasting = append(forLasting, n)
		if slack, stated := stores.Slack[n.ID]; !stated || slack >= yielding*3/4 { // it counts their room as free
			forYielding = append(forYielding, n)
		}
	}
	return forLasting, forYielding
}

// shortOfCopies returns those of a store's spared files that others have room for, and lack.
func (l *Leader) shortOfCopies(from model.Node) (due []bequest) {
	if from.WrittenOff {
		return nil
	}
	files := l.orphans.sparedOn(from.ID)
	if len(files) == 0 {
		return nil
	}
	summary, twinned := l.State.Summary(), map[model.NodeID]map[model.ExtentID]bool{}
	staying, forYielding := l.roomy(summary)
	reissued := func(id model.ExtentID) bool {
		return summary.Replaced.File(id).Rewritten || uint64(summary.UnknownRange(id).Last-id) <= summary.Reissued
	}
	for i := 0; i < len(staying) && !from.Leaves(); i++ {
		twinned[staying[i].ID] = withTwins(files, l.orphans.sparedOn(staying[i].ID), reissued)
	}
	for i := 0; i < len(files) && len(staying) > 0; i++ {
		file := files[i]
		has := slices.DeleteFunc(slices.Clone(staying), func(n *model.Node) bool {
			return n.ID != from.ID && !l.hasInherited(n.ID, from.ID, file) && !twinned[n.ID][file.ID]
		})
		b := bequest{Extent: model.Extent{ID: file.ID, Sealed: true, Length: file.Size, Whole: []model.NodeID{from.ID}}}
		turn := int(uint64(file.ID) % uint64(len(staying)))
		takers := slices.Concat(staying[turn:], staying[:turn])
		if !namedFile(summary, from.ID, file).Kept {
			takers = slices.DeleteFunc(takers, func(n *model.Node) bool { return !slices.Contains(forYielding, n) })
		}
		for _, heir := range model.Disperse(has, model.Copies, takers)[len(has):] {
			b.heirs = append(b.heirs, heir.ID)
		}
		if len(b.heirs) > 0 && file.Size > 0 && file.Problem == "" {
			due = append(due, b)
		}
	}
	return due
}

// withoutBequeathed takes from the files that a former store is to keep those that it spares, and that no store has yet to fetch.
func (l *Leader) withoutBequeathed(holder model.NodeID, keep []model.ExtentID) []model.ExtentID {
	view := l.State.Summary().View
	n, member := view.Node(holder)
	isAway := func(n model.Node) bool { return n.Roles.Has(model.Store) && !n.Serves() && !n.WrittenOff }
	if !member || n.Roles.Has(model.Store) || view.Taking(model.Store) == 0 || slices.ContainsFunc(view.Nodes, isAway) || !l.StoresHaveTold() {
		return keep
	}
	passedOn := map[model.ExtentID]bool{}
	for _, file := range l.orphans.sparedOn(holder) {
		heirs := model.Count(view.Nodes, func(n model.Node) bool { return n.Takes(model.Store) && l.hasInherited(n.ID, holder, file) })
		// Kept records do not give way, so it is not enough that no store has room for them.
		isNeeded := namedFile(l.State.Summary(), holder, file).Kept && heirs < min(model.Copies, view.Taking(model.Store))
		passedOn[file.ID] = file.Problem == "" && !mayHoldTheWindow(l.State.Summary(), file) && !isNeeded
	}
	for _, b := range l.bequests(n) {
		delete(passedOn, b.ID)
	}
	return slices.DeleteFunc(slices.Clone(keep), func(id model.ExtentID) bool { return passedOn[id] })
}

// withTwins returns those of a store's files that an erasure has also made of another store's copies, by pairing off equal sizes.
// Each store's has another id, and to take them for different files would triple them at each erasure.
func withTwins(own, theirs []control.OrphanFile, reissued func(model.ExtentID) bool) map[model.ExtentID]bool {
	paired, unpaired, shared := map[model.ExtentID]bool{}, map[uint32]int{}, map[model.ExtentID]bool{}
	for _, file := range theirs {
		if reissued(file.ID) && !file.Damaged {
			unpaired[file.Size]++
			shared[file.ID] = true
		}
	}
	for _, file := range own {
		if shared[file.ID] {
			unpaired[file.Size]--
		}
	}
	for _, file := range own {
		if reissued(file.ID) && !shared[file.ID] && unpaired[file.Size] > 0 {
			unpaired[file.Size]--
			paired[file.ID] = true
		}
	}
	return paired
}

// hasInherited reports whether a store has all of another's file, or all of it that is sound.
func (l *Leader) hasInherited(store, from model.NodeID, file control.OrphanFile) bool {
	own := l.orphans.sparedOn(store)
	if i, found := slices.BinarySearchFunc(own, file, func(a, b control.OrphanFile) int { return cmp.Compare(a.ID, b.ID) }); found && own[i].Size >= file.Size && !own[i].Damaged {
		return true
	}
	last, ok := l.plans.last.Load(store)
	return ok && slices.Contains(last.(sentPlan).salvaged[file.ID], from)
}

// sparedOn returns a holder's files by id. The caller must not modify them.
func (o *Orphans) sparedOn(holder model.NodeID) []control.OrphanFile {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.spared[holder]
}

// inheritance is empty while an erasure has the stores search their unknown files, which gives some other ids.
// An erasure that waits for anything else goes on only once it has seen the heir's new files.
func (l *Leader) inheritance(heir model.NodeID) []model.Extent {
	files := l.lackedBy(heir)
	if len(files) == 0 {
		return nil
	}
	maySearch := !l.needsStandIns()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.erasure.undeleted != nil && maySearch && l.orphans.awaitSearch(l.State.Summary(), l.erasure.target.Made) {
		return nil
	}
	delete(l.erasure.undeleted, heir)
	return files
}

// lackedBy returns the unknown files of which a store is to take a copy.
func (l *Leader) lackedBy(heir model.NodeID) (files []model.Extent) {
	summary := l.State.Summary()
	// The stores that stay are compared only after a change of members, and until none lacks a file.
	away := func(n model.Node) bool { return n.HasFiles() && n.Down && !n.WrittenOff }
	recount := l.unknownCopied.Load() != summary.View && !slices.ContainsFunc(summary.View.Nodes, away) && l.StoresHaveTold()
	short := false
	for _, n := range summary.View.Nodes {
		if n.Down || !n.Leaves() && !recount {
			continue
		}
		for _, b := range l.shortOfCopies(n) {
			named := func(e model.Extent) bool { return e.ID == b.ID || e.Length == b.Length && !n.Leaves() } // it may be a twin
			short = true
			if slices.Contains(b.heirs, heir) && len(files) < maxPlacements && !slices.ContainsFunc(files, named) {
				files = append(files, b.Extent)
			}
		}
	}
	if recount && !short {
		l.unknownCopied.Store(summary.View)
	}
	return files
}
