package upkeep

import (
	"cmp"
	"context"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Nothing says whose events an unknown file holds, or which redactions its writer knew. So an
// erasure has each one searched, whoever wrote it, and only what the redactions cover is taken out.

// heldFile is one holder's copy of a file. The archive is holder 0.
type heldFile struct {
	holder  model.NodeID
	id      model.ExtentID
	history uint64
	size    uint32
}

func held(holder model.NodeID, file control.OrphanFile) heldFile {
	return heldFile{holder, file.ID, file.History, file.Size}
}

// mayBeNeeded reports a file that cannot be read now, or whose sound parts may complete another copy of the window's events.
func mayBeNeeded(summary *state.Summary, file control.OrphanFile) bool {
	return file.Problem != "" || file.Damaged && awaitsOrphans(&summary.Bounds, file.ID)
}

// isClean reports whether a store's file is kept as unknown, and is free of so many redactions.
func (o *Orphans) isClean(store model.NodeID, id model.ExtentID, redactions uint64) bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	i, found := slices.BinarySearchFunc(o.spared[store], id, func(file control.OrphanFile, id model.ExtentID) int { return cmp.Compare(file.ID, id) })
	return found && o.clean[held(store, o.spared[store][i])] >= redactions
}

// awaitSearch reports whether a store that serves has a file to search for so many redactions.
func (o *Orphans) awaitSearch(summary *state.Summary, redactions uint64) (due bool) {
	o.eachSpared(summary.View, func(holder model.Node, file control.OrphanFile) {
		due = due || holder.Serves() && o.isDue(summary, holder.ID, file, redactions)
	})
	return due
}

// isDue needs o.mu.
func (o *Orphans) isDue(summary *state.Summary, holder model.NodeID, file control.OrphanFile, redactions uint64) bool {
	return o.clean[held(holder, file)] < redactions && !mayBeNeeded(summary, file)
}

// next takes the outcome of a search, and returns the next for the files that are not yet free of so many redactions.
func (o *Orphans) next(summary *state.Summary, last *control.UnknownSearched, due uint64) *control.UnknownSearch {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.clean == nil {
		o.clean = map[heldFile]uint64{}
	}
	for _, file := range last.Clean {
		o.clean[held(last.Store, file)] = last.Redactions
	}
	search := &control.UnknownSearch{Redactions: summary.Bounds.Redactions.Made}
	for _, file := range o.spared[last.Store] {
		prior := summary.UnknownRange(file.ID).Redactions
		if o.isDue(summary, last.Store, file, due) && (len(search.Files) == 0 || prior == search.Prior) {
			search.Files, search.Prior = append(search.Files, file), prior
		}
	}
	return search
}

// NextUnknown answers control.NextUnknown.
func (l *Leader) NextUnknown(_ context.Context, last *control.UnknownSearched) (*control.UnknownSearch, error) {
	if last.Store != 0 {
		l.admit(&control.TaskRequest{Node: last.Store, Problem: last.Problem}, "erase unknown files")
	}
	l.mu.Lock()
	summary := l.State.Summary()
	search := l.orphans.next(summary, last, l.erasure.due(summary))
	l.mu.Unlock()
	if len(search.Files) > 0 && l.needsStandIns() {
		search.Files = nil
	}
	return search, nil
}

// holders returns those that keep a file with an id.
func (o *Orphans) holders(id model.ExtentID) (found []model.NodeID) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	for holder, kept := range o.kept {
		if _, has := slices.BinarySearch(kept, id); has {
			found = append(found, holder)
		}
	}
	return found
}

// ReissueUnknown answers control.ReissueUnknown. It passes over the ids that files have, since a state that went back gives those again.
func (l *Leader) ReissueUnknown(ctx context.Context, file *control.Reissue) (*model.ExtentID, error) {
	if !slices.Contains(l.orphans.holders(file.ID), file.Store) { // it has told its files to another leader
		return nil, control.ErrTaskOver
	}
	for from := file.ID; ctx.Err() == nil; {
		result, err := l.Commit(&state.Command{Segment: &state.SegmentChange{Reissue: from}})
		if err != nil {
			return nil, err
		} else if from = result.Segment.ID; len(l.orphans.holders(from)) == 0 {
			return &from, nil
		}
	}
	return nil, ctx.Err()
}
