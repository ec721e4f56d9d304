package plan

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func (s *site) cramp() {
	s.Cramped = map[model.NodeID]bool{}
	for _, n := range s.View.Nodes {
		s.Cramped[n.ID] = true
	}
}

func (s *site) requireZones(t *testing.T, zones string) {
	s.settleCopies(t)
	for _, e := range s.extents {
		require.Equal(t, zones, zonesOf(s.View, e.Stores))
	}
}

func TestCrampedZonesTakeOneCopyEachWhileAThirdIsAway(t *testing.T) {
	s := newSite("aabbcc")
	s.cramp()
	s.lose("c", true)
	s.write(rand.New(rand.NewPCG(1, 0)), 20)
	s.requireZones(t, "ab")
	s.lose("c", false)
	s.requireZones(t, "abc")
}

func TestARemovedZonesCopiesTakeOnlyTheRoomThatIsToSpare(t *testing.T) {
	s := newSite("aabbcc")
	s.write(rand.New(rand.NewPCG(1, 0)), 20)
	s.lose("c", true)
	s.Slack = map[model.NodeID]int64{1: 1, 2: 1, 3: 1, 4: 1}
	s.View.Nodes[4].WrittenOff, s.View.Nodes[5].WrittenOff = true, true
	placements, postponed := s.Rereplicate(s.extents)
	require.True(t, postponed)
	require.LessOrEqual(t, len(placements), len(s.Slack))
	s.cramp()
	s.requireZones(t, "ab")
}

func TestAFullStoreGivesUpATwinOnlyWhileTheOtherCopiesAreServed(t *testing.T) {
	s := newSite("aab")
	s.write(rand.New(rand.NewPCG(1, 0)), 5)
	s.cramp()
	s.View.Nodes[0].Full, s.View.Nodes[1].Down = true, true
	s.requireZones(t, "aab")
	s.View.Nodes[1].Down = false
	s.requireZones(t, "ab")
	s.View.Nodes[0].Full = false
	s.requireZones(t, "ab")
}
