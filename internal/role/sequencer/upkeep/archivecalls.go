package upkeep

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// This file answers the stores' calls about the archive, which Archiving decides.

// NextArchiving answers control.NextArchiving.
func (l *Leader) NextArchiving(_ context.Context, r *control.TaskRequest) (*control.Task, error) {
	if !l.admit(r, archiving) {
		return &control.Task{}, nil
	}
	if r.Archive != 0 && r.Archive != l.State.Summary().Archive {
		if _, err := l.Commit(&state.Command{Segment: &state.SegmentChange{Archive: r.Archive}}); err != nil {
			return nil, err
		}
	}
	l.mu.Lock()
	// No listing may have shown a file since it was replaced, and then it is not among the orphans.
	if s := l.State.Summary(); l.orphans.overdue(s) || s.Replaced.KeptReleased != l.archiving.keptReleased {
		l.archiving.fullAfter, l.archiving.keptReleased = l.archiving.sweeps, s.Replaced.KeptReleased
	}
	task := l.archiving.Next(l.State, r, l.shortfall().behind[r.Node], l.Span(), l.Now())
	l.mu.Unlock()
	if task.Upload != nil {
		if l.ArchiveStatus().Paused {
			return &control.Task{}, nil
		}
		if err := l.noteUploading(task.Upload, r.Node); err != nil {
			return nil, err
		}
		task.Stores = l.storesOf(*task.Upload)
	}
	return &task, nil
}

// BeginUpload answers control.BeginUpload. Only a process that has found the archive whole may, while its own uploads work.
func (l *Leader) BeginUpload(_ context.Context, r *control.DraftUpload) (*control.None, error) {
	l.mu.Lock()
	own := l.archiving.listings[r.Node]
	trusted := own != nil && own.run == r.Run && own.compared && !l.shortfall().behind[r.Node] && l.problems[problemKey{r.Node, archiving}].Problem == ""
	l.mu.Unlock()
	if !trusted || r.Archive != l.State.Summary().Archive {
		return nil, control.ErrTaskOver
	}
	_, err := l.Commit(&state.Command{Segment: &state.SegmentChange{Uploading: &r.Draft, Store: r.Node}})
	return &control.None{}, err
}

// noteUploading lets any later leader know of an upload, whatever becomes of its store.
func (l *Leader) noteUploading(s *model.Segment, store model.NodeID) error {
	if slices.Contains(s.Uploads, model.Upload{File: s.ID, Store: store, Again: true}) {
		return nil
	}
	_, err := l.Commit(&state.Command{Segment: &state.SegmentChange{Uploading: &model.Segment{ID: s.ID, Last: s.Last}, Store: store}})
	return err
}

// ArchiveWitnesses answers control.ArchiveWitnesses.
func (l *Leader) ArchiveWitnesses(context.Context, *control.None) (*[]model.Segment, error) {
	return new(l.State.ArchivedEnds()), nil
}

// ArchiveStatus compares what the nodes find at their --archive with the cluster's.
//
// The first segment leaves the stores only when all of them can read it, those that are down too, unless the stores run short.
// From then on a node that cannot is unhealthy, and to wait for it would only fill the stores.
func (l *Leader) ArchiveStatus() (status model.ArchiveStatus) {
	summary := l.State.Summary()
	if anyArchived(l.State) {
		status.InUse = summary.Archive
	}
	given, pending, lacking := false, false, ""
	for _, n := range summary.View.Nodes {
		found := l.Vitals(n.ID).Archive
		switch given = given || found != (model.ArchiveAccess{}); {
		case !n.Roles.ReadsWindow():
		case n.Down && status.InUse == 0 && (n.WrittenOff || l.storesRunShort(summary.View)):
		case found.ID != 0 && found.ID == summary.Archive:
			status.Readable = status.Readable || !n.Down
		case found.Pending && !n.Down:
			pending = true
		case lacking == "" || found.Problem != "":
			lacking = fmt.Sprintf("%s cannot read the archive: %s", n.Addr, found.Fault())
		}
	}
	switch {
	case status.InUse == 0 && given && lacking != "":
		status.Paused, status.Warning = true, "segments stay on the stores, because "+lacking
	case pending:
		status.Paused = status.InUse == 0
	case status.InUse != 0 && !status.Readable:
		status.Warning = "old events cannot be replayed, because " + lacking
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	contest := contestWarning(summary)
	status.Branch, status.Inherited = summary.RulingsBranch(), summary.Setback.Branch
	status.Contested, status.Warning = contest != "", cmp.Or(status.Warning, l.shortfall().warning(), contest, wordWarning(summary))
	for _, n := range summary.View.Nodes {
		if problem := l.problems[problemKey{n.ID, archiving}].Problem; problem != "" && !n.Down {
			status.Warning = cmp.Or(status.Warning, "archiving fails, so the stores fill: "+problem)
		}
	}
	if kept := l.archiving.kept; !strings.Contains(status.Warning, kept) { // it can be why the first never ends
		status.Warning = strings.TrimPrefix(status.Warning+"; "+kept, "; ")
	}
	return status
}

func (l *Leader) storesRunShort(view *model.View) bool {
	return plan.MeasureRoom(view, l.Vitals).Short()
}
