package extent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestRecordsComeFromTheOwnStoreAndThenFromTheFewestOthers(t *testing.T) {
	holders := map[model.ExtentID][]model.NodeID{0: {1, 2}, 1: {2, 3}, 2: {3, 4}, 3: {3, 2}, 4: {5}}
	records := []model.Location{{Extent: 0}, {Extent: 1}, {Extent: 2}, {Extent: 3}, {Extent: 4}}
	near := []*model.Node{{ID: 4}, {ID: 2}, {ID: 3}, {ID: 1, Addr: "self"}}
	require.Equal(t, []errand{{near[3], records[:1]}, {near[2], records[1:4]}}, divide(records, holders, near, "self"))
}
