package upkeep

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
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

// shortOfCopies leaves out the stores in their last quarter, since unknown files are kept only as room permits.
func (l *Leader) shortOfCopies(from model.Node) (due []bequest) {
	view := l.State.Summary().View
	if from.WrittenOff {
		return nil
	}
	files := l.orphans.sparedOn(from.ID)
	if len(files) == 0 {
		return nil
	}
	var staying []*model.Node
	for i, cramped := 0, l.Stores().Cramped; i < len(view.Nodes); i++ {
		if n := &view.Nodes[i]; n.Serves() && !n.Leaves() && !cramped[n.ID] {
			staying = append(staying, n)
		}
	}
	summary, twinned := l.State.Summary(), map[model.NodeID]map[model.ExtentID]bool{}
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
		for _, heir := range model.Disperse(has, model.Copies, staying[turn:], staying[:turn])[len(has):] {
			b.heirs = append(b.heirs, heir.ID)
		}
		if len(b.heirs) > 0 && file.Size > 0 && file.Problem == "" {
			due = append(due, b)
		}
	}
	return due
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
