package upkeep

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestOnlyAReportBegunAfterAnUnplacedCopyWasOfferedVouchesForIt(t *testing.T) {
	const holder, returner = 1, 2
	leader, tags := new(StorePlans), map[model.NodeID]uint64{}
	report := func(store model.NodeID, unplaced ...model.ExtentID) {
		tags[store] = leader.next(&control.StoreReport{Node: store, Has: tags[store], Unplaced: unplaced}, 0, false)
	}
	checked := func(unplacedCopy model.ExtentID) bool { return leader.checks(returner)(holder, unplacedCopy) }
	report(holder)
	report(holder)
	report(returner)
	require.False(t, checked(5))
	report(returner, 5)
	require.False(t, checked(5))
	report(holder)
	require.False(t, checked(5), "this report may have been on its way")
	report(holder)
	report(returner, 5, 6)
	require.True(t, checked(5))
	require.False(t, checked(6))

	tags[holder] = 0 // it has restarted, perhaps with another disk
	report(holder)
	require.False(t, checked(5))
}
