package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// work shares a load among the nodes that are not demoted. One that has more than its speed gathers a queue on its links.
// Speeds wander, as on machines whose hosts withhold time. It returns the most nodes that were demoted at once.
func (c *court) work(load float64, length time.Duration) (most int) {
	speeds, queues := map[model.NodeID]float64{}, map[model.NodeID]time.Duration{}
	c.full, c.link = true, func(from, _ model.NodeID) time.Duration { return queues[from] }
	for end := c.now.Add(length); c.now.Before(end); c.step() {
		share := load * float64(len(c.view.Nodes)) / float64(len(c.view.Nodes)-len(c.demoted()))
		for _, n := range c.view.Nodes {
			if speeds[n.ID] == 0 || c.random.IntN(100) == 0 {
				speeds[n.ID] = 0.6 + 0.4*c.random.Float64()
			}
			growth := share/speeds[n.ID] - 1
			if n.Degraded != "" {
				growth = -1
			}
			queues[n.ID] = min(max(queues[n.ID]+time.Duration(growth*float64(100*ms)), 0), 700*ms)
		}
		most = max(most, len(c.demoted()))
	}
	return most
}

func TestLoadDemotesAtMostAThirdOfTheNodesInAMinute(t *testing.T) {
	for seed := range uint64(12) {
		nodes, load := 3+3*int(seed%3), 0.65+0.05*float64(seed/3)
		c := newCourt(nodes, seed)
		require.LessOrEqual(t, c.work(load, 50*time.Second), third(nodes), "seed %d", seed)
		c.work(load, 70*time.Second)
		require.LessOrEqual(t, c.demotions, 2*third(nodes), "seed %d", seed)
	}
}

func TestANodeOnTrialReturnsIfItsWorkMakesAnotherLate(t *testing.T) {
	c := newCourt(3, 1)
	c.run(time.Minute)
	c.link = func(from, _ model.NodeID) time.Duration {
		if relieved := c.view.Nodes[0].Degraded != ""; from == 1 && !relieved || from == 2 && relieved {
			return 300 * ms
		}
		return 0
	}
	c.until(t, time.Second, 1)
	c.until(t, proofTime+500*ms)
	c.run(loadMemory - 3*time.Second)
	require.Equal(t, 1, c.demotions)
	require.True(t, c.judge.UnderLoad())
	require.Less(t, c.judge.Ratings()[1].Lateness, DownAfter/2, "nor do writers avoid it")

	c.slowLinks(3, time.Second)
	c.until(t, time.Second, 3) // a link that is silent is no load
}

func TestTheSurvivorsOfALossHaveTimeToSettle(t *testing.T) {
	c := newCourt(9, 1)
	c.run(time.Minute)
	c.report = func(id model.NodeID, contact *Contact) { contact.Silence = time.Second * time.Duration(id/7) }
	c.slowLinks(2, 500*ms)
	require.Greater(t, c.until(t, settleTime+time.Second, 2), settleTime)
}

func TestASecondSlowDiskClearsNoFirst(t *testing.T) {
	c := newCourt(3, 1)
	c.afflict(1, func(p *control.Progress) { p.Disk = 200 * ms })
	c.until(t, 2*time.Second, 1)
	c.run(10 * time.Second)
	c.report = func(id model.NodeID, contact *Contact) {
		if id < 3 {
			contact.Vitals.Progress.Disk = 200 * ms * time.Duration(id)
		}
	}
	c.until(t, time.Second, 1, 2)
	c.run(time.Minute)
	require.Equal(t, ids{1, 2}, c.demoted())
	require.Equal(t, 2, c.demotions)
	stores := func() ids {
		return listed(slices.DeleteFunc(slices.Clone(c.view.Nodes), func(n model.Node) bool { return !n.Takes(model.Store) }))
	}
	require.Equal(t, ids{2, 3}, stores(), "each batch needs one of them, and nothing is gained by a change")
	require.True(t, c.view.Nodes[1].Takes(model.Ingest))

	c.report = func(id model.NodeID, contact *Contact) {
		contact.Vitals.Progress.Disk += map[model.NodeID]time.Duration{1: 200 * ms, 2: time.Minute}[id]
	}
	c.step()
	require.Contains(t, stores(), model.NodeID(1), "a slow disk is better than a stalled one")
}

func TestAMomentOfLoadExcusesNoLaterFault(t *testing.T) {
	c := newCourt(3, 1)
	c.report = func(id model.NodeID, contact *Contact) {
		contact.Vitals.Progress.Disk += 300 * ms * time.Duration(id/2)
	}
	c.run(2 * time.Second)
	require.True(t, c.judge.UnderLoad())
	c.heal()
	c.run(10 * time.Second)
	c.slowLinks(2, 400*ms)
	c.until(t, time.Second, 2)
}

func TestASlowZoneIsWithinTheBudgetThoughItMakesOtherFeedsLate(t *testing.T) {
	c := newCourt(7, 1)
	for i := range c.view.Nodes {
		c.view.Nodes[i].Zone = model.Zone("abc"[i%3 : i%3+1])
	}
	c.starve()
	c.run(time.Minute)
	c.starve(2, 3)
	c.link = func(from, to model.NodeID) time.Duration {
		if from%3 == 1 && to%3 != 1 {
			return 400 * ms
		}
		return 0
	}
	c.until(t, time.Second, 1, 4, 7)
}
