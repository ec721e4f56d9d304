package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	for nodes, victims := range map[int]ids{3: {2}, 6: {2, 3}, 9: {2, 3, 4}, 4: {1, 2, 3, 4}} {
		c := newCourt(nodes, 1)
		c.starve(victims...)
		c.run(time.Minute)
		require.Zero(t, c.demotions, "of %d", nodes)
	}
	c := newCourt(9, 1)
	c.report = func(id model.NodeID, contact *Contact) {
		contact.Vitals.Surging, contact.Vitals.Behind = true, ms+3000*ms*time.Duration(id/9)
	}
	c.run(time.Minute)
	require.Zero(t, c.demotions, "a drain goes as fast as the slowest edge")
	for victim := range model.NodeID(3) {
		c.starve(9 - victim)
		c.run(1500 * ms)
	}
	require.Equal(t, ids{8, 9}, c.demoted(), "each has passed its load on to the next")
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
