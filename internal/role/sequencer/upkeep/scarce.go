package upkeep

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Drafts free room only in their turn, so later ones must not take the little that a full store keeps for rewriting.
const (
	// scarceDrafts is how many, from the oldest on, may lie on a full store. It has room for four.
	scarceDrafts = 2
	// scarcePatience ends the wait for copies that a full store cannot take. A new draft is placed afresh.
	scarcePatience = time.Minute
)

func onFullStore(view *model.View, d *state.Draft) bool {
	return slices.ContainsFunc(d.Stores, func(id model.NodeID) bool {
		n, _ := view.Node(id)
		return n.Full && n.Serves()
	})
}

// TooEarly reports whether a draft would take room on a full store from those whose turn comes first.
func TooEarly(s *state.Summary, d *state.Draft) bool {
	ahead := 0
	for _, other := range s.Drafts {
		if other.Replaces == 0 && other.After < d.After {
			ahead++
		}
	}
	return d.Replaces == 0 && ahead >= scarceDrafts && onFullStore(s.View, d)
}

// InTheWay returns the drafts to give up, so that full stores can go on rewriting.
func InTheWay(s *state.Summary) (ids []model.ExtentID) {
	for _, d := range s.Drafts {
		stuck := d.Size > 0 && s.Now-d.Begun > scarcePatience && onFullStore(s.View, &d)
		if stuck || TooEarly(s, &d) {
			ids = append(ids, d.ID)
		}
	}
	return ids
}
