package upkeep

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// searchSegments is how many segments one task searches.
	searchSegments = 64
	// No segment is written again while the stores have more than copyBacklog each to fetch of the last ones.
	// So new segments wait for a second or two at most, and no third copy is left for later.
	copyBacklog = 512 << 20
)

// lap is how far a store has come on its round of the segments to write again, so that one which cannot be holds up no other.
type lap struct {
	after model.Seq
	// The first leaves out the carriers, whose guides are far cheaper to make from segments that are erased.
	later bool
}

// Next returns a segment for a store to write again, or else some to search.
func (e *Erasure) Next(s State, node model.NodeID, now time.Time) (replace *model.Segment, search []model.Segment) {
	e.leases.release(node, s.Summary().View, now)
	room := e.target.Made > 0 && e.hasRoomToReplace(s)
	for _, again := range []bool{false, true} {
		if again {
			e.handedOut = 0
			if room {
				e.laps[node] = lap{later: true}
			}
		}
		if search = e.nextSearch(s, node, now); len(search) > 0 {
			return nil, search
		} else if room {
			if replace = e.nextReplacement(s, node); replace != nil {
				break
			}
		}
	}
	return replace, nil
}

func (e *Erasure) nextSearch(s State, node model.NodeID, now time.Time) (search []model.Segment) {
	if e.allSearched {
		return nil
	}
	for segment, searched := range e.suspects(s, e.handedOut) {
		if len(search) == searchSegments {
			break
		} else if !searched && e.leases.take(segment.ID, node, now) {
			search, e.handedOut = append(search, segment), segment.Last
		}
	}
	return search
}

func (e *Erasure) nextReplacement(s State, node model.NodeID) *model.Segment {
	at, drafts := e.laps[node], s.Summary().Drafts
	for segment, searched := range e.suspects(s, at.after) {
		if !searched || segment.Archived && e.backlogged || segment.Carried != nil && !at.later || replacing(drafts, segment.ID) {
			continue
		}
		e.laps[node] = lap{segment.Last, at.later}
		return &segment
	}
	return nil
}

func (e *Erasure) hasRoomToReplace(s State) bool {
	summary := s.Summary()
	lacking := func(x *model.Extent) int64 {
		if len(x.Whole) == 0 || summary.Now >= x.ReportsDue { // it is stuck, or another task's
			return 0
		}
		return int64(model.Count(x.Stores, func(id model.NodeID) bool { return !slices.Contains(x.Whole, id) }))
	}
	room := copyBacklog * int64(max(summary.View.Taking(model.Store), 1))
	for k := range s.Catalog().Kinds {
		room -= k.Bytes * lacking(k.Extent)
	}
	return room > 0 && len(summary.Drafts) < 2*MaxDrafts
}

// beginErasing lets the store patch the old file, if that is where a replay would find each of its events.
func (l *Leader) beginErasing(old *model.Segment, writer model.NodeID) (*control.Task, error) {
	draft := Replacement(old, writer)
	if !old.Guide.Exists() || len(old.Lost) > 0 || l.readOrphan(old.After) != nil {
		return l.begin(draft)
	}
	task, err := l.begin(draft)
	if bounds := l.State.Summary().Bounds; err == nil && task.Write != nil && old.After >= bounds.Trimmed {
		task.Patch, task.Stores, task.Redactions = old, l.storesOf(*old), bounds.Redactions
	}
	return task, err
}
