package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/views"
)

type ids = []model.NodeID

var cluster, zoned, listed = views.Cluster, views.Zoned, views.IDs

func TestNodesFollowTheirHeartbeats(t *testing.T) {
	view := cluster(4, 0)
	view.Nodes[0].Draining = true
	plain := cluster(5, 0).Nodes
	plain[2].BadClock = true
	contacts := map[model.NodeID]Contact{
		1: {Node: plain[0]}, 2: {Node: plain[1], Silence: time.Second}, 3: {Node: plain[2]}, 5: {Node: plain[4]},
	}
	plain[1].Down, plain[3].Down = true, true
	require.Equal(t, []model.Node{plain[1], plain[2], plain[4]}, verdicts(view, contacts, 0, nil, new(Judge)))
	require.Equal(t, plain[1:], verdicts(view, contacts, time.Second, nil, new(Judge)), "node 4 has had its time to call")
}

func TestALoneNodeIsNeverDown(t *testing.T) {
	view := cluster(1, 1)
	require.Empty(t, verdicts(view, map[model.NodeID]Contact{1: {Node: view.Nodes[0], Silence: time.Minute}}, time.Hour, ids{1}, new(Judge)))
}

func TestNodeIsDownAtOnceIfAnotherCallsFromItsAddress(t *testing.T) {
	view := cluster(1, 0)
	old, successor := view.Nodes[0], view.Nodes[0]
	old.Down, successor.ID = true, 2
	require.Equal(t, []model.Node{old, successor}, verdicts(view, map[model.NodeID]Contact{2: {Node: successor}}, 0, nil, new(Judge)))
}

// G17.
func TestBadClocksGiveUpTheirHostsOnlyWhileHalfTheReadersAreLeft(t *testing.T) {
	view := cluster(4, 3)
	marked := func(bad ...model.NodeID) ids {
		contacts := map[model.NodeID]Contact{}
		for _, n := range view.Nodes {
			n.BadClock = slices.Contains(bad, n.ID)
			contacts[n.ID] = Contact{Node: n}
		}
		return listed(verdicts(view, contacts, 0, ids{1, 2, 3}, new(Judge)))
	}
	require.Equal(t, ids{2, 4}, marked(2, 4))
	require.Empty(t, marked(1, 2, 3))
}

func TestAZoneEntersTheView(t *testing.T) {
	view := cluster(1, 0)
	labelled := view.Nodes[0]
	labelled.Zone = "a"
	contacts := map[model.NodeID]Contact{1: {Node: labelled}}
	require.Equal(t, []model.Node{labelled}, verdicts(view, contacts, 0, nil, new(Judge)))
}

func TestWitnessesAreHostsThatOthersHearJustNow(t *testing.T) {
	hears := func(host string, silence time.Duration) Contact {
		return Contact{Silence: silence, Vitals: control.Vitals{Progress: control.Progress{Heard: host}}}
	}
	contacts := map[model.NodeID]Contact{1: hears("a", 0), 2: hears("", 0), 3: hears("c", time.Second), 4: hears("d", 0)}
	require.ElementsMatch(t, []string{"a", "d"}, Roll{Contacts: contacts}.Witnesses())
}
