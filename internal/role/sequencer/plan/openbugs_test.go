package plan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

func TestADownVoterKeepsItsSeatWhenAMemberMovesToItsAddress(t *testing.T) {
	view := cluster(4, 3)
	view.Nodes[2].Down, view.Nodes[3].Roles = true, model.Edge
	seated := func() ids { return idsOf(Voters(new(PassedOver).Mark(view, nil), nil)) } // as the leader asks
	require.Equal(t, ids{1, 2, 3}, seated())

	view.Nodes[3].Addr = view.Nodes[2].Addr
	var unseated error
	if left := seated(); len(left) < 3 {
		unseated = fmt.Errorf("the voters are %v", left)
	}
	testkit.OpenBug(t, "Y12", unseated)
}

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
