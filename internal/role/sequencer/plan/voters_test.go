package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
)

// chamber plays heartbeats to node 1, which leads.
type chamber struct {
	*model.View
	monitor *liveness.Monitor
	now     time.Time
	vitals  map[model.NodeID]control.Vitals
}

func newChamber(nodes, voters int) *chamber {
	now := time.Unix(1e6, 0)
	return &chamber{cluster(nodes, voters), liveness.NewMonitor(now), now, map[model.NodeID]control.Vitals{}}
}

// deafen has the leader's probes of just these nodes hang.
func (c *chamber) deafen(nodes ...model.NodeID) {
	var progress control.Progress
	for _, id := range nodes {
		progress.Links = append(progress.Links, control.LinkDelay{Peer: id, Delay: time.Hour})
	}
	c.vitals[1] = control.Vitals{Progress: progress}
}

func (c *chamber) seatedAfter(d time.Duration) ids {
	for end := c.now.Add(d); c.now.Before(end); c.now = c.now.Add(100 * ms) {
		for _, n := range c.Nodes {
			if !n.Down {
				c.monitor.Record(&control.Heartbeat{Node: n, Clock: c.now, Vitals: c.vitals[n.ID]}, c.now)
			}
		}
		c.monitor.Observe(c.View, c.now)
	}
	return listed(Seats(c.View, c.Nodes[0], c.monitor.Roll(c.now), 30*time.Second, nil))
}

func TestASpareTakesTheSeatOfAVoterThatIsStuck(t *testing.T) {
	c := newChamber(4, 3)
	c.vitals[2] = control.Vitals{Stuck: "its disk does not take the log"}
	require.ElementsMatch(t, ids{1, 2, 3}, c.seatedAfter(20*time.Second))
	require.ElementsMatch(t, ids{1, 3, 4}, c.seatedAfter(20*time.Second))
	c.vitals[4] = control.Vitals{Short: true}
	require.ElementsMatch(t, ids{1, 2, 3}, c.seatedAfter(time.Minute), "the spare is no better")
}

// Q15.
func TestASoundSpareIsSeatedBeforeADemotedOne(t *testing.T) {
	view, lost := cluster(7, 5), map[model.NodeID]bool{1: true}
	view.Nodes[1].Degraded, view.Nodes[5].Degraded = "slow", "slow"
	require.ElementsMatch(t, ids{2, 3, 4, 5, 7}, listed(Voters(view, lost)))
	view.Nodes[6].Down = true
	require.ElementsMatch(t, ids{2, 3, 4, 5, 6}, listed(Voters(view, lost)))
}

// Q55.
func TestASpareThatDoesNotAnswerIsPassedOver(t *testing.T) {
	c := newChamber(7, 5)
	c.Nodes[4].Down = true
	c.deafen(6)
	require.ElementsMatch(t, ids{1, 2, 3, 4, 7}, c.seatedAfter(time.Minute))
	c.deafen(7)
	require.ElementsMatch(t, ids{1, 2, 3, 4, 6}, c.seatedAfter(time.Second))
}

// G14.
func TestASpareTakesTheSeatOfAVoterThatDoesNotAnswerItsLeader(t *testing.T) {
	c := newChamber(4, 3)
	c.deafen(2)
	c.Nodes[1].Down = true
	c.seatedAfter(time.Minute)
	c.Nodes[1].Down = false
	require.ElementsMatch(t, ids{1, 2, 3}, c.seatedAfter(30*time.Second), "it was away")
	require.ElementsMatch(t, ids{1, 3, 4}, c.seatedAfter(2*time.Second))
	c.deafen()
	require.ElementsMatch(t, ids{1, 2, 3}, c.seatedAfter(time.Second))
}

// G16.
func TestAVotersRemovalDoesNotWaitForAnOnlySpareThatDoesNotAnswer(t *testing.T) {
	c := newChamber(6, 5)
	c.Nodes[0].Draining = true
	require.ElementsMatch(t, ids{2, 3, 4, 5, 6}, c.seatedAfter(time.Second))
	c.deafen(6)
	require.ElementsMatch(t, ids{2, 3, 4}, c.seatedAfter(time.Second))
	c.Nodes[0].Voter = false
	require.Len(t, c.seatedAfter(time.Second), 5, "it is tried again afterwards")
}

func TestAFormerVoterIsSeatedBeforeAnEmptySpare(t *testing.T) {
	view := cluster(7, 4)
	require.ElementsMatch(t, ids{1, 2, 3, 4, 7}, listed(Seats(view, view.Nodes[0], liveness.Roll{}, time.Minute, map[model.NodeID]time.Time{7: time.Unix(1, 0)})))
}
