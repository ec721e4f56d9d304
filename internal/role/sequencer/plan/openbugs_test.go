package plan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

func TestAReaderIsNotBlamedJustAsAStoreReturns(t *testing.T) {
	view := cluster(2, 1)
	view.Nodes[1].Roles, view.Nodes[1].Down = model.Store, true
	// The reader's last heartbeat is from the outage.
	contacts := map[model.NodeID]Contact{1: {Vitals: control.Vitals{Unstored: true}}}
	require.Empty(t, Unstored(view, contacts))

	view.Nodes[1].Down = false
	var blamed error
	if readers := Unstored(view, contacts); len(readers) > 0 {
		blamed = fmt.Errorf("the readers %v are told to answer 503", readers)
	}
	testkit.OpenBug(t, "Y11", blamed)
}
