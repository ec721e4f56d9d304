package liveness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// probeARing leaves each node the links to two neighbours on each side, and to the leader.
func (c *court) probeARing() {
	size := model.NodeID(len(c.view.Nodes))
	c.report = func(id model.NodeID, contact *Contact) {
		contact.Vitals.Progress.Links = slices.DeleteFunc(contact.Vitals.Progress.Links, func(l control.LinkDelay) bool {
			ahead := (l.Peer + size - id) % size
			return l.Peer != 1 && ahead > 2 && ahead < size-2
		})
	}
}

func TestASlowZoneIsDemotedAndNoOtherNode(t *testing.T) {
	for seed := range uint64(30) {
		zones := []byte("abcabcabcabc")[:3+3*(seed%4)]
		rand.New(rand.NewPCG(seed, 1)).Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
		c := newCourt(len(zones), seed)
		c.view = zoned(string(zones), min(len(zones), 5))
		c.probeARing()
		c.run(3 * time.Second)
		var slow ids
		for i, zone := range zones {
			if zone == 'c' {
				slow = append(slow, model.NodeID(i+1))
			}
		}
		c.link = func(from, to model.NodeID) time.Duration {
			if zones[from-1] == 'c' && zones[to-1] != 'c' {
				return 400 * ms
			}
			return 0
		}
		c.until(t, 1100*ms, slow...)
		for _, n := range c.view.Nodes { // the leader hands over by this, before the verdicts are in the view
			require.Equal(t, n.Zone != "c", Roll{Ratings: c.judge.Ratings()}.Sound(n.ID))
		}
		c.run(10 * time.Second)
		require.Equal(t, slow, c.demoted(), "%s", zones)
		require.Equal(t, len(slow), c.demotions, "%s", zones)
	}
}

func TestOneSlowNodeDoesNotCondemnItsZone(t *testing.T) {
	for _, zones := range []string{"abcabcabc", "abb", "aabb", "aabc"} {
		c := newCourt(len(zones), 1)
		c.view = zoned(zones, 3)
		c.run(3 * time.Second)
		c.slowLinks(1, 400*ms)
		c.run(10 * time.Second)
		require.Equal(t, ids{1}, c.demoted(), zones)
	}
}

// F4.
func TestAFarEdgeIsNotDemotedWhenItsRouteGrows(t *testing.T) {
	for zones, want := range map[string]ids{"abcz": nil, "abca": {4}} {
		c := newCourt(4, 1)
		c.view = zoned(zones, 3)
		c.view.Nodes[3].Roles = model.Edge
		c.run(3 * time.Second)
		c.slowLinks(4, 150*ms)
		c.run(10 * time.Second)
		require.Equal(t, want, c.demoted(), zones)
	}
}

func TestALossyZonesNodesAreDemotedPromptlyAndTogether(t *testing.T) {
	for seed := range uint64(20) {
		c := newCourt(6, seed)
		c.view = zoned("abcabc", 5)
		c.run(3 * time.Second)
		c.link = func(from, to model.NodeID) time.Duration {
			switch {
			case from%3 != 0 || to%3 == 0:
				return 0
			case c.random.IntN(10) == 0:
				return 330 * ms
			}
			return 65 * ms
		}
		c.until(t, 1500*ms, 3, 6)
	}
}
