package upkeep

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Erasure takes the bytes of redacted events off the disks. A pass deals with the
// redactions made before it began. It waits for their events to be rewritten, has every
// older segment searched and those that match written again, and then waits for the
// stores and the archive to delete what was dropped. The zero value is a new leader's.
type Erasure struct {
	target  model.Redactions // zero between passes
	extents model.ExtentID   // the last that may hold their events as ingest wrote them
	written bool             // no ingest node has any of those left to store, so that extents is final
	waiting string

	cleanThrough model.Seq
	handedOut    model.Seq               // searches go round from here, so that a segment which cannot be read holds up no other
	matches      map[model.ExtentID]bool // of the segments that were searched
	leases       leases
	laps         map[model.NodeID]lap
	consulted    model.Seq // the last carrier that was handed out
	cleared      map[model.ExtentID]clearance
	allSearched  bool // as of the last Step
	backlogged   bool // archived segments wait until the stores have uploaded some

	// These are set once the state refers to none of the bytes.
	afterPlan, afterRequest uint64
	sweepAfter              *uint64                           // the last sweep that does not count; nil until no upload of them can be under way
	undeleted               map[model.NodeID][]model.ExtentID // of the stores that have answered a later plan
}

// suspects yields the segments above after that may hold redacted events, and whether each was searched.
func (e *Erasure) suspects(s State, after model.Seq) iter.Seq2[model.Segment, bool] {
	return func(yield func(model.Segment, bool) bool) {
		clean, drafts := after <= e.cleanThrough, s.Summary().Drafts
		for segment := range s.SegmentsAbove(max(after, e.cleanThrough)) {
			switch matches, searched := e.matches[segment.ID]; {
			case segment.After >= e.target.Through:
				return
			case segment.Redactions < e.target.Made && (matches || !searched):
				clean = false
				if !yield(segment, searched) {
					return
				}
			case clean && replacing(drafts, segment.ID): // its next file may carry what this one does not
				clean = false
			case clean:
				e.cleanThrough = segment.Last
				delete(e.matches, segment.ID)
			}
		}
	}
}

// Searched takes what a search for the first so many redactions found.
func (e *Erasure) Searched(redactions uint64, matches map[model.ExtentID]bool) {
	if redactions != 0 && redactions == e.target.Made {
		maps.Copy(e.matches, matches)
	}
}

// Reported takes the dropped extents that a store still had when it compared its disk with a plan, and the
// open ones. Those may hold batches that the state knows nothing of, as while the feed waits for the directory.
func (e *Erasure) Reported(node model.NodeID, plan uint64, dropped, open []model.ExtentID) {
	if e.undeleted == nil || plan <= e.afterPlan {
		return
	}
	dropped = slices.Concat(dropped, slices.DeleteFunc(slices.Clone(open), func(id model.ExtentID) bool { return id > e.extents }))
	slices.Sort(dropped)
	if before, answered := e.undeleted[node]; answered { // those dropped since then are no concern
		dropped = slices.DeleteFunc(before, func(id model.ExtentID) bool {
			_, left := slices.BinarySearch(dropped, id)
			return !left
		})
	}
	e.undeleted[node] = dropped
}

// Step moves a pass on, given the number of the last plan that was sent to
// any store. It returns how many redactions are erased, or 0 if that is no news.
func (e *Erasure) Step(s State, archiving *Archiving, orphans *Orphans, vitals func(model.NodeID) control.Vitals, lastPlan uint64) (erased uint64) {
	summary := s.Summary()
	if redactions := summary.Bounds.Redactions; redactions.Erased >= e.target.Made {
		*e = Erasure{}
		if redactions.Erased == redactions.Made {
			return 0
		}
		e.target, e.extents, e.matches = redactions, summary.RedactedExtents, map[model.ExtentID]bool{}
		e.cleared, e.laps = map[model.ExtentID]clearance{}, map[model.NodeID]lap{}
	}
	unwritten := e.awaitWriters(s, vitals)
	if s.Catalog().Unrewritten(e.extents) > 0 { // one that seemed empty has been claimed in
		e.undeleted, e.sweepAfter = nil, nil
	}
	if e.undeleted == nil {
		e.waiting = cmp.Or(e.stillInUse(s, summary), unwritten)
		if e.waiting != "" {
			return 0
		}
		e.undeleted, e.afterPlan, e.afterRequest = map[model.NodeID][]model.ExtentID{}, lastPlan, archiving.requests
	}
	e.waiting = e.stillOnDisk(s, summary, archiving, orphans, vitals)
	if e.waiting != "" {
		return 0
	}
	return e.target.Made
}

// awaitWriters names an ingest node that may still store an event which it judged before the redactions. One that is down has lost its session.
func (e *Erasure) awaitWriters(s State, vitals func(model.NodeID) control.Vitals) string {
	view := s.Summary().View
	if e.written || e.undeleted != nil {
		return ""
	}
	for _, n := range view.Nodes {
		if n.Roles.Has(model.Ingest) && !n.Down && vitals(n.ID).IngestCleared < e.target.Made {
			return "waiting for the ingest node " + n.Addr + " to store the events that it has read, which needs the stores and the directory"
		}
	}
	e.written, e.extents = true, s.Summary().LastExtent
	return ""
}

func (e *Erasure) stillInUse(s State, summary *state.Summary) string {
	unsearched, matching := 0, 0
	for _, searched := range e.suspects(s, 0) {
		if searched {
			matching++
		} else {
			unsearched++
		}
	}
	e.allSearched = unsearched == 0
	older := func(d state.Draft) bool { return d.Redactions < e.target.Made && d.After < e.target.Through }
	extents := s.Catalog().Unrewritten(e.extents)
	switch {
	case unsearched+matching > 0:
		return fmt.Sprintf("%d segments to search, %d to write again", unsearched, matching)
	case extents > 0 || summary.Bounds.Spent() < summary.Bounds.BeforeJumps(e.target.Through) || slices.ContainsFunc(summary.Drafts, older):
		return fmt.Sprintf("waiting for the newest events to be rewritten, and %d extents to be released", extents)
	case !s.KeptErased(e.target.Made):
		return "waiting for the kept records to be searched, and written again"
	}
	return ""
}

func (e *Erasure) stillOnDisk(s State, summary *state.Summary, archiving *Archiving, orphans *Orphans, vitals func(model.NodeID) control.Vitals) string {
	if len(summary.Awaited) > 0 { // its files outlast the window
		return "waiting for the store " + summary.Awaited[0].Addr + " to return after the restore"
	}
	for _, n := range summary.View.Nodes {
		suspect := func(id model.ExtentID) bool { return !orphans.isClean(summary, n.ID, id, e.target.Made) }
		switch left, answered := e.undeleted[n.ID]; {
		case !n.HasFiles() && vitals(n.ID).Stored == 0:
		case !answered || slices.ContainsFunc(left, suspect):
			return "waiting for the store " + n.Addr + " to delete its old copies, and to search the files that the state does not know"
		case n.Roles.Has(model.Store) && archiving.mayBeUploading(n.ID, e.afterRequest):
			return "waiting for the store " + n.Addr + " to end its upload"
		}
	}
	if summary.AwaitsWord() {
		return "waiting for an operator's word to erase in the bucket"
	}
	if e.sweepAfter == nil {
		e.sweepAfter, archiving.fullAfter = new(archiving.sweeps), archiving.sweeps
		archiving.sweepSoon()
	}
	if archiving.inUse(s) && archiving.lastFull <= *e.sweepAfter {
		return "waiting for old objects to be deleted from the archive"
	}
	return ""
}

// due is how many redactions must have left the unknown files: those that are erased, or wait for nothing but the deletion of files.
func (e *Erasure) due(summary *state.Summary) uint64 {
	if e.undeleted != nil {
		return e.target.Made
	}
	return summary.Bounds.Redactions.Erased
}

// NextErasure answers control.NextErasure.
func (l *Leader) NextErasure(_ context.Context, r *control.TaskRequest) (*control.Task, error) {
	l.mu.Lock()
	l.archiving.noteRequest(r.Node, erasing)
	l.mu.Unlock()
	l.drafting.Lock()
	defer l.drafting.Unlock()
	if err := l.abandon(Unwritten(l.State.Summary().Drafts, r.Node, true)...); err != nil || !l.admit(r, erasing) {
		return &control.Task{}, err
	}
	backlogged := !l.mayFetchBack()
	if outdated := l.orphans.Outdated(l.State); outdated != nil && (!outdated.Archived || !backlogged) {
		return l.begin(Replacement(outdated, r.Node))
	}
	l.mu.Lock()
	l.erasure.backlogged = backlogged
	target := l.erasure.target
	if carriers := l.erasure.NextGuides(l.State); len(carriers) > 0 {
		l.mu.Unlock()
		return &control.Task{Consult: carriers, Stores: l.storesOf(carriers...), Redactions: target}, nil
	}
	replace, search := l.erasure.Next(l.State, r.Node, l.Now())
	l.mu.Unlock()
	if replace != nil {
		return l.beginErasing(replace, r.Node)
	} else if len(search) > 0 {
		return &control.Task{Search: search, Stores: l.storesOf(search...), Redactions: target}, nil
	} else if replace = unwhole(l.State, l.unheld(l.plans.damaged(l.State))); replace != nil {
		return l.begin(Replacement(replace, r.Node))
	}
	return l.retryCarrying(r.Node)
}

// WatchErasure records when the bytes of redacted events have left every disk.
func (l *Leader) WatchErasure() error {
	l.mu.Lock()
	erased := l.erasure.Step(l.State, &l.archiving, &l.orphans, l.Vitals, l.plans.sent.Load())
	l.mu.Unlock()
	if erased == 0 || l.unerasedEdge(erased) != "" {
		return nil
	}
	_, err := l.Commit(&state.Command{Erased: erased})
	if err == nil {
		l.Log.Info("redacted events have left every store and the archive", "redactions", erased)
	}
	return err
}

// unerasedEdge says which node may still have renderings or an index of what the first so many redactions cover, or "".
func (l *Leader) unerasedEdge(redactions uint64) string {
	for _, n := range l.State.Summary().View.Nodes {
		if n.Roles.Has(model.Edge) && l.Vitals(n.ID).EdgeErased < redactions {
			return "waiting for the edge " + n.Addr + " to erase its renderings"
		}
		if first := l.Vitals(n.ID).Unerased; first != 0 && first <= redactions {
			return "waiting for the node " + n.Addr + " to erase from its index of kept records, and to end its downloads"
		}
	}
	return ""
}
