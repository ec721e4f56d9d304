package upkeep

import (
	"cmp"
	"context"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/deletion"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// A backup may need the rest of a spared file, and nothing says whose events that holds. So an erasure
// has it searched, whoever wrote it, and only what the redactions cover is taken out.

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

// mayBeNeeded reports an unknown file that cannot be read now, or one whose sound parts may complete another copy of the window's events.
func mayBeNeeded(summary *state.Summary, holder model.NodeID, file control.OrphanFile) bool {
	return file.Problem != "" && namedFile(summary, holder, file).ID == 0 || mayHoldTheWindow(summary, file)
}

// freeOf is how many redactions a spared file is known to hold nothing of. It needs o.mu.
func (o *Orphans) freeOf(summary *state.Summary, holder model.NodeID, file control.OrphanFile) uint64 {
	return max(o.clean[held(holder, file)], namedFile(summary, holder, file).Redactions)
}

// isClean reports whether a holder's file is spared, and is free of so many redactions.
func (o *Orphans) isClean(summary *state.Summary, holder model.NodeID, id model.ExtentID, redactions uint64) bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	spared := o.spared[holder]
	i, found := slices.BinarySearchFunc(spared, id, func(file control.OrphanFile, id model.ExtentID) int { return cmp.Compare(file.ID, id) })
	return found && o.freeOf(summary, holder, spared[i]) >= redactions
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
	facts := factsOf(summary, holder, file)
	facts.Redacted = o.freeOf(summary, holder, file) < redactions
	return deletion.Judge(facts) == deletion.Search && !mayBeNeeded(summary, holder, file)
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
	for _, file := range last.Rewritten { // a late upload or an old disk may bring it back as it was
		delete(o.clean, held(last.Store, file))
	}
	if spared := o.spared[last.Store]; len(spared) > 0 && len(last.Rewritten) > 0 {
		o.rewrote = o.rewrote || last.Store == 0
		o.spared[last.Store] = slices.DeleteFunc(slices.Clone(spared), func(file control.OrphanFile) bool {
			return slices.Contains(last.Rewritten, file)
		})
	}
	search := &control.UnknownSearch{Redactions: summary.Bounds.Redactions.Made}
	for _, file := range o.spared[last.Store] {
		prior, named := summary.UnknownRange(file.ID).Redactions, namedFile(summary, last.Store, file)
		if named.Kept {
			prior = named.Redactions
		}
		if o.isDue(summary, last.Store, file, due) && (len(search.Files) == 0 || prior == search.Prior && named.Kept == search.Named) {
			search.Files, search.Prior, search.Named = append(search.Files, file), prior, named.Kept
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
