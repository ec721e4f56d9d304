package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// fill divides a load by the shares, among nodes of some speeds. A full link has a queue of 100 ms, and one with no speed is down.
func (c *court) fill(load float64, speeds ...float64) {
	c.report = func(id model.NodeID, contact *Contact) {
		if speeds[id-1] == 0 {
			contact.Silence = time.Minute
		}
	}
	c.link = func(from, _ model.NodeID) time.Duration {
		shares, sum := c.judge.Shares(), 0.0
		for _, n := range c.view.Nodes {
			if n.Takes(model.Ingest) {
				sum += shares.Of(n.ID)
			}
		}
		if c.view.Nodes[from-1].Takes(model.Ingest) && load*shares.Of(from)/sum > speeds[from-1] {
			return 100 * ms
		}
		return 0
	}
}

func TestAStarvedSurvivorGetsASmallerShareAndNobodyIsDemoted(t *testing.T) {
	for seed := range uint64(3) {
		c := newCourt(9, seed)
		c.fill(4.5, 1, 0.6, 1, 0.6, 1, 1, 1, 1, 1)
		c.run(20 * time.Second)
		require.Empty(t, c.judge.Shares())
		c.fill(4.5, 1, 0.6, 1, 0.6, 1, 1, 0, 0, 0)
		c.run(5 * time.Second)
		require.Len(t, c.judge.Shares(), 2)
		require.Zero(t, c.link(2, 1)+c.link(4, 1), "their queues are gone")
		require.Equal(t, c.judge.Shares(), c.follower.Shares(), "a new leader would begin again")
		c.run(time.Minute)
		require.Zero(t, c.demotions)
	}
}

func TestASoundNodeIsNotDemotedInFavourOfStarvedOnes(t *testing.T) {
	for seed := range uint64(3) {
		c := newCourt(9, seed)
		c.run(20 * time.Second)
		c.fill(5, 0.85, 0.5, 1, 0.5, 1, 1, 0, 0, 0) // too much for all
		c.run(time.Minute)
		require.Zero(t, c.demotions)
	}
}

func TestASurvivorThatNoShareHelpsIsDemoted(t *testing.T) {
	for delay, within := range map[time.Duration]time.Duration{100 * ms: 10 * time.Second, 400 * ms: DownAfter, time.Minute: DownAfter} {
		c := newCourt(9, 1)
		c.run(20 * time.Second)
		c.fill(1, 1, 1, 1, 1, 1, 1, 0, 0, 0)
		c.run(5 * time.Second)
		c.slowLinks(2, delay)
		c.until(t, within, 2)
	}
}

func TestConsumersThatAreLateOnlyCostAnEdgeItsShareAtFirst(t *testing.T) {
	c := newCourt(9, 1)
	c.run(20 * time.Second)
	c.report = func(id model.NodeID, contact *Contact) {
		if contact.Vitals.Reading = 30; id == 9 && c.judge.Shares().Of(id) > 0.5 {
			contact.Vitals.Delay = time.Second
		}
	}
	c.run(time.Second)
	require.Equal(t, model.Shares{9: 0.5}, c.judge.Shares())
	c.run(time.Minute)
	require.Zero(t, c.demotions)
}

func TestCoresThatAreBusyInTurnMoveNothing(t *testing.T) {
	c := newCourt(9, 1)
	for range 60 {
		busy := model.NodeID(1 + c.random.IntN(9))
		c.slowLinks(busy, 30*ms)
		c.afflict(busy, func(p *control.Progress) { p.Stall = 20 * ms })
		c.run(time.Second)
		require.Empty(t, c.judge.Shares())
	}
}

func TestLostProbesOnAFullLinkDemoteNoSurvivor(t *testing.T) {
	c := newCourt(9, 1)
	c.run(20 * time.Second)
	c.fill(1, 1, 1, 1, 1, 1, 1, 0, 0, 0)
	c.run(5 * time.Second)
	c.link = func(from, to model.NodeID) time.Duration {
		if from != 2 || c.judge.Shares().Of(2) < 0.5 {
			return 0
		}
		return 80*ms + 300*ms*time.Duration(to%2)
	}
	c.run(10 * time.Second)
	require.Zero(t, c.demotions)
}

func TestASlowZoneLeavesNoSmallSharesBehindThatWouldShieldTheNext(t *testing.T) {
	c := newCourt(9, 1)
	c.view = zoned("abcabcabc", 5)
	c.run(20 * time.Second)
	for _, zone := range []model.NodeID{0, 2} {
		c.link = func(from, to model.NodeID) time.Duration {
			if from%3 == zone && to%3 != zone {
				return 150 * ms
			}
			return 0
		}
		first := 1 + (zone+2)%3
		c.until(t, 1500*ms, first, first+3, first+6)
		c.run(10 * time.Second)
		c.heal()
		c.until(t, 10*time.Second)
		c.run(2 * time.Second)
	}
}
