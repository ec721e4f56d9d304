package liveness

import (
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
		{2, ids{2}, nil}, {3, ids{2}, ids{2}}, {3, ids{2, 3}, nil}, {4, ids{1, 2, 3, 4}, nil}, {5, ids{2, 3}, ids{2}},
		{6, ids{2, 3}, ids{2, 3}}, {9, ids{2, 3, 4}, ids{2, 3, 4}}, {9, ids{2, 3, 4, 5, 6}, nil},
	} {
		c := newCourt(load.nodes, 1)
		c.starve(load.starved...)
		c.run(2 * loadFloor)
		require.Zero(t, c.demotions, "%v", load)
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
	for victim := range model.NodeID(3) {
		c.starve(9 - victim)
		c.run(1500 * ms)
	}
	require.Equal(t, ids{8, 9}, c.demoted(), "each has passed its load on to the next")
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
		require.Greater(t, c.until(t, 2*surgeFloor+time.Second, 4), 2*loadFloor, name)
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
