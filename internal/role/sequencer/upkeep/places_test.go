package upkeep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestTheStampOfANodeThatCannotLookOnlyUpholdsALastingDifference(t *testing.T) {
	view := &model.View{SyncCopies: 1, Nodes: []model.Node{{ID: 1, Roles: model.Store}, {ID: 2, Roles: model.Edge}}}
	reads, fails := model.ArchiveAccess{ID: archiveID, Stamp: 7}, model.ArchiveAccess{Problem: "no route", Stamp: 7}
	var p places
	now := time.Unix(1.8e9, 0)
	splitAfter := func(elapsed time.Duration, stores uint64, edges model.ArchiveAccess) bool {
		now = now.Add(elapsed)
		found := map[model.NodeID]model.ArchiveAccess{1: {ID: archiveID, Stamp: stores}, 2: edges}
		_, split := p.compare(view, archiveID, func(id model.NodeID) model.ArchiveAccess { return found[id] }, now)
		return split != ""
	}
	require.False(t, splitAfter(0, 7, reads))
	require.True(t, splitAfter(0, 8, reads), "the store has restarted")
	require.True(t, splitAfter(11*time.Second, 8, reads), "the edge's look hangs")
	require.False(t, splitAfter(0, 8, fails))
	require.False(t, splitAfter(time.Hour, 9, fails))

	require.True(t, splitAfter(0, 9, reads))
	require.True(t, splitAfter(16*time.Second, 9, reads), "they have different copies")
	require.True(t, splitAfter(time.Hour, 9, fails))
	require.False(t, splitAfter(0, 7, reads))
}
