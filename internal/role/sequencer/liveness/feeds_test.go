package liveness

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// starve has some nodes follow the feed at half of its speed, with stalls that excuse their probes.
func (c *court) starve(victims ...model.NodeID) {
	began := c.now
	c.report = func(id model.NodeID, contact *Contact) {
		if contact.Vitals.Behind = c.noise(); slices.Contains(victims, id) {
			contact.Vitals.Behind, contact.Vitals.Progress.Stall = c.now.Sub(began)/2, 250*ms
		}
	}
}

func TestAStarvedMachineIsDemotedBeforeItIsHalfASecondBehind(t *testing.T) {
	for seed := range uint64(9) {
		c, victim := newCourt(9, seed), model.NodeID(1+seed)
		c.starve()
		c.run(time.Minute)
		require.Zero(t, c.demotions)
		c.starve(victim)
		c.slowLinks(victim, 200*ms)
		c.until(t, 900*ms, victim)
		require.Equal(t, model.AllRoles&^model.Sequencer, c.view.Nodes[victim-1].Relieved)

		c.slowLinks(victim, time.Second)
		c.step()
		require.Equal(t, model.AllRoles, c.view.Nodes[victim-1].Relieved, "a fault that the probes show still costs the lead")
		c.heal()
		c.until(t, time.Minute)
	}
}

func TestFeedsThatLoadHoldsBackMoveLittleOrNothing(t *testing.T) {
	for _, load := range []struct {
		nodes         int
		starved, lost ids
	}{
		{2, ids{2}, nil}, {3, ids{2}, ids{2}}, {3, ids{2, 3}, nil}, {4, ids{1, 2, 3, 4}, nil}, {5, ids{2, 3}, ids{2, 3}}, {5, ids{2, 3, 4}, nil},
		{6, ids{2, 3}, ids{2, 3}}, {9, ids{2, 3, 4}, ids{2, 3, 4}}, {9, ids{2, 3, 4, 5}, nil}, {9, ids{2, 3, 4, 5, 6}, nil},
	} {
		c := newCourt(load.nodes, 1)
		c.run(time.Minute)
		c.starve(load.starved...)
		c.run(time.Minute)
		require.Equal(t, load.lost, c.demoted(), "%v", load)
		require.Equal(t, len(load.lost), c.demotions, "%v", load)
	}
	c := newCourt(9, 1)
	c.report = func(id model.NodeID, contact *Contact) {
		contact.Vitals.Surging, contact.Vitals.Behind = true, ms+surgeFloor*time.Duration(id/9)
	}
	c.run(time.Minute)
	require.Zero(t, c.demotions, "a drain goes as fast as the slowest edge")
}

func TestNoLoadExcusesAFeedForEver(t *testing.T) {
	loads := map[string]func(*control.Vitals){
		"a crowd":            func(v *control.Vitals) { v.Output = 1e9 },
		"a surge":            func(v *control.Vitals) { v.Surging = true },
		"late peers as well": func(v *control.Vitals) { v.Behind += 300 * ms },
	}
	for name, add := range loads {
		c := newCourt(6, 1)
		c.starve(4)
		starved := c.report
		c.report = func(id model.NodeID, contact *Contact) {
			starved(id, contact)
			add(&contact.Vitals)
		}
		require.Greater(t, c.until(t, 2*surgeFloor+time.Second, 4), 2*crowdsPatience, name)
	}
}

func TestASlowDiskCostsANodeItsConsumersOnlyIfTheyAreHarmed(t *testing.T) {
	for seed := range uint64(8) {
		c, behind := newCourt(9, seed), ms
		c.report = func(id model.NodeID, contact *Contact) {
			if contact.Vitals.Behind = c.noise(); id == 4 {
				contact.Vitals.Behind, contact.Vitals.Progress.Disk = behind, time.Minute
			}
		}
		c.run(time.Minute)
		require.Equal(t, model.AllRoles&^model.Edge, c.view.Nodes[3].Relieved)
		if seed%2 == 0 {
			behind = time.Second
		} else {
			c.slowLinks(4, 400*ms)
		}
		c.run(DownAfter)
		require.Equal(t, model.AllRoles, c.view.Nodes[3].Relieved)
	}
}

// V40. Whichever edge is worst off gets behind the feed, and recovers once it has no consumers.
func TestNoEdgeIsDemotedWhileTheOthersHaveNoTimeForTheirOwnConsumers(t *testing.T) {
	c := newCourt(8, 1)
	for victim := range model.NodeID(8) {
		c.starve(1 + victim)
		starved := c.report
		c.report = func(id model.NodeID, contact *Contact) {
			if contact.Vitals.Behind = ms; c.view.Nodes[id-1].Takes(model.Edge) {
				starved(id, contact)
				contact.Vitals.Delay = 20 * time.Second
			}
		}
		c.run(10 * time.Second)
	}
	require.Zero(t, c.demotions)
}

// crowd adds consumers to what some nodes report.
func (c *court) crowd(nodes ...model.NodeID) {
	report := c.report
	c.report = func(id model.NodeID, contact *Contact) {
		if report(id, contact); slices.Contains(nodes, id) {
			contact.Vitals.Consumers = 2 * largeCrowd
		}
	}
}

// C3.
func TestACrowdExcusesOnlyAnEdgeIfOthersHaveRoomForTheRest(t *testing.T) {
	for _, crowded := range []ids{{2}, {2, 3}, {2, 3, 4}} {
		c := newCourt(6, 1)
		c.slowLinks(2, 400*ms)
		c.afflict(2, func(p *control.Progress) { p.Stall, p.Lost = 250*ms, 300*ms })
		c.crowd(crowded...)
		c.run(time.Second)
		relieved := c.view.Nodes[1].Relieved
		if c.run(time.Minute); len(crowded) > 2 {
			require.Zero(t, c.demotions)
			continue
		}
		require.Equal(t, model.AllRoles&^model.Edge, relieved)
		require.Equal(t, relieved, c.view.Nodes[1].Relieved)
		require.Equal(t, 1, c.demotions)
		c.slowLinks(2, 3*time.Second)
		c.run(time.Second)
		require.Equal(t, model.AllRoles, c.view.Nodes[1].Relieved)
		c.heal()
		c.until(t, time.Minute)
	}
}

// C3.
func TestAStarvedLeadersLinkIsNotHeldAgainstItsOtherEnd(t *testing.T) {
	c := newCourt(6, 1)
	c.afflict(1, func(p *control.Progress) { p.Stall = 250 * ms })
	c.link = func(from, to model.NodeID) time.Duration {
		return map[model.NodeID]time.Duration{1: 400*ms + 500*ms*time.Duration(to/6)}[from]
	}
	c.run(time.Minute)
	require.Zero(t, c.demotions)
}

func (c *court) keepsConsumers(id model.NodeID) error {
	if c.view.Nodes[id-1].Takes(model.Edge) {
		return errors.New("the edge keeps its consumers")
	}
	return nil
}

// Its crowd needs over half a second to move.
func TestACrowdLeavesAStarvedEdgeInTime(t *testing.T) {
	c := newCourt(6, 1)
	c.starve(2)
	c.crowd(2, 3, 4)
	c.run(2 * 1400 * ms)
	require.NoError(t, c.keepsConsumers(2))
}

func TestAnEdgeThatIsLateOnlyForItsConsumersGivesThemUp(t *testing.T) {
	c := newCourt(9, 1)
	c.report = func(id model.NodeID, contact *Contact) {
		contact.Vitals.Audience = control.Audience{Consumers: 30, Reading: 30, Behind: ms, Delay: 20 * time.Second * time.Duration(id/9)}
	}
	c.run(time.Minute)
	require.NoError(t, c.keepsConsumers(9))
}

// The leader judges itself, in the moments in which it runs.
func TestACrowdedLeaderThatRunsInFitsGivesWayPromptly(t *testing.T) {
	c := newCourt(6, 1)
	c.slowLinks(1, 200*ms)
	c.afflict(1, func(p *control.Progress) { p.Stall, p.Lost = 400*ms, 350*ms })
	c.crowd(1)
	for range 5 {
		c.now = c.now.Add(200 * ms)
		c.step()
	}
	require.False(t, c.view.Nodes[0].Takes(model.Sequencer))
}

func TestANodeThatRunsInFitsIsDemotedInASurgeToo(t *testing.T) {
	c := newCourt(9, 1)
	c.report = func(id model.NodeID, contact *Contact) {
		if contact.Vitals.Surging = true; id == 4 {
			contact.Vitals.Progress.Stall, contact.Vitals.Progress.Lost = 400*ms, 350*ms
		}
	}
	c.until(t, DownAfter, 4)
	require.Equal(t, model.AllRoles, c.view.Nodes[3].Relieved)
}
