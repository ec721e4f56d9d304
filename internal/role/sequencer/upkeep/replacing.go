package upkeep

import (
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// An archived segment that is written again may come back to the stores until it is uploaded. Meanwhile
// its old object is all that would outlast the stores, and the new file takes room that the feed needs.

// awaitsSuccessor reports whether the archive still lacks the file that has taken an object's place. The sizes are those of a listing.
func awaitsSuccessor(s *state.Machine, object control.OrphanFile, sizes map[model.ExtentID]uint32) bool {
	successor := segmentAfter(s, object.Last-1)
	if model.IsKeptObject(object.Last) {
		successor = keptSuccessor(s, object)
	} else if object.Last <= s.Summary().Bounds.Trimmed {
		return false
	}
	return successor.ID != 0 && successor.Gone != model.Forgone && (!successor.Archived || sizes[successor.ID] != successor.Size)
}

// keptSuccessor is the object of the file that now has another's last row. It is zero for a digest, which can be made again.
func keptSuccessor(s *state.Machine, object control.OrphanFile) model.Segment {
	if tier, last := (&model.Segment{Last: object.Last}).KeptPlace(); tier == 0 {
		for _, f := range s.Kept(control.KeptQuery{SeqRange: model.SeqRange{After: last - 1, Last: last}}).Files {
			return f.Object()
		}
	}
	return model.Segment{}
}

// mayFetchBack reports whether a further archived segment may be written again: those that wait for upload take no more than a workspace.
func (l *Leader) mayFetchBack() bool {
	summary, sums := l.State.Summary(), l.State.SumSegments()
	// The old object must stay, and another relay could take the new one for its own.
	if summary.Contest != (model.Contest{}) || summary.AwaitsWord() {
		return false
	}
	backlog := sums.Bytes - sums.ArchivedBytes
	for i := range summary.Drafts {
		if d := &summary.Drafts[i]; replacesArchived(l.State, d) {
			backlog += int64(segmentAfter(l.State, d.After).Size)
		}
	}
	return backlog <= l.Stores().Workspace
}

// hasOnlyArchivedLeft reports whether some segments are to be written again, and each would have to be fetched back.
func (e *Erasure) hasOnlyArchivedLeft(s State) (left bool) {
	for segment, searched := range e.suspects(s, 0) {
		if left = searched && segment.Archived; !left {
			break
		}
	}
	return left
}

func replacesArchived(s State, d *state.Draft) bool {
	return d.Replaces != 0 && segmentAfter(s, d.After).Archived
}

// urgent is Urgent, but for a draft whose old file takes no store's room.
func (l *Leader) urgent(summary *state.Summary, d *state.Draft, workspace int64) bool {
	return Urgent(summary, d, workspace) && !replacesArchived(l.State, d)
}
