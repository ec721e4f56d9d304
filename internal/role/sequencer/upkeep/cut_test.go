package upkeep

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func TestLaterDraftsLeaveTheWorkspaceToTheOldest(t *testing.T) {
	const workspace, unwritten, missing = 1600, 0, -1
	draft := func(turn, size int) state.Draft {
		return state.Draft{Segment: model.Segment{After: model.Seq(10 + turn), Last: model.Seq(11 + turn), Contents: model.Contents{Size: uint32(size)}}}
	}
	for _, c := range []struct {
		ahead  []int
		urgent bool
	}{
		{nil, true},
		{[]int{40, 60}, true},
		{[]int{40, 61}, false},
		{[]int{unwritten}, false},
		{[]int{1, missing, 1}, false},
	} {
		s := &state.Summary{Bounds: control.Bounds{Rewritten: 10}}
		for turn, size := range c.ahead {
			if size != missing {
				s.Drafts = append(s.Drafts, draft(turn, size))
			}
		}
		next := draft(len(c.ahead), unwritten)
		require.Equal(t, c.urgent, Urgent(s, &next, workspace), "behind %v", c.ahead)
		require.True(t, Urgent(s, &state.Draft{Segment: next.Segment, Replaces: 1}, workspace))
	}
}
