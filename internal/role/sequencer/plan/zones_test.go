package plan

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
)

func randomZones(rng *rand.Rand, letters string) string {
	zones := []byte(letters[:3])
	for range rng.IntN(10) {
		zones = append(zones, letters[rng.IntN(len(letters))])
	}
	rng.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
	return string(zones)
}

// zonesOf spells the zones of some nodes, in order.
func zonesOf(view *model.View, nodes ids) string {
	var zones []string
	for _, id := range nodes {
		zones = append(zones, string(view.Nodes[id-1].Zone))
	}
	slices.Sort(zones)
	return strings.Join(zones, "")
}

// site runs the planners against stores and voters that do as they are told.
type site struct {
	Stores
	extents []model.Extent
	copied  int
}

func newSite(zones string) *site {
	return &site{Stores: Stores{View: zoned(zones, 1), Lost: map[model.NodeID]bool{}}}
}

func (s *site) write(rng *rand.Rand, extents int) {
	for range extents {
		s.Free = map[model.NodeID]int64{}
		for _, n := range s.View.Nodes {
			s.Free[n.ID] = rng.Int64()
		}
		stores := s.NewSegment(model.NodeID(1+rng.IntN(len(s.View.Nodes))), false)
		s.extents = append(s.extents, model.Extent{ID: model.ExtentID(len(s.extents) + 1), Sealed: true, Length: 1 << 30, Stores: stores, Whole: stores})
	}
}

func (s *site) lose(zone model.Zone, lost bool) {
	for i, n := range s.View.Nodes {
		if n.Zone == zone {
			s.View.Nodes[i].Down, s.Lost[n.ID] = lost, lost
		}
	}
}

func (s *site) settleCopies(t *testing.T) {
	for range 2 + len(s.extents) {
		placements, postponed := s.Rereplicate(s.extents)
		if len(placements) == 0 {
			require.False(t, postponed, "with nothing under way")
			return
		}
		for _, p := range placements {
			e := &s.extents[p.Extent-1]
			e.Stores = p.Stores
			for _, id := range p.Stores {
				if !slices.Contains(e.Whole, id) && s.View.Serves(id) && slices.ContainsFunc(e.Whole, s.View.Serves) {
					e.Whole, s.copied = append(slices.Clip(e.Whole), id), s.copied+1
				}
			}
			if model.Count(e.Stores, s.View.Serves) == len(e.Stores) {
				e.Whole = e.Stores
			}
		}
	}
	require.Fail(t, "the copies never settle")
}

func (s *site) settleSeats(t *testing.T) (seats ids) {
	seats = listed(Voters(s.View, s.Lost))
	for i, n := range s.View.Nodes {
		s.View.Nodes[i].Voter = slices.Contains(seats, n.ID)
	}
	require.ElementsMatch(t, seats, listed(Voters(s.View, s.Lost)), "the seats move again")
	return seats
}

func (s *site) requireSpread(t *testing.T, zones string) {
	for _, e := range s.extents {
		require.Len(t, e.Whole, model.Copies, zones)
		require.Equal(t, model.Copies, s.View.Spread(model.Among(e.Whole)).Zones, "%s: %+v", zones, e)
	}
}

func TestCopiesAndSeatsSpreadOverTheZonesAgainAndAgain(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		zones := randomZones(rng, []string{"abc", "abcd"}[seed%2])
		s := newSite(strings.Repeat("-", len(zones)))
		s.write(rng, 20)
		s.settleSeats(t)
		for _, i := range rng.Perm(len(zones)) { // a rolling restart
			s.View.Nodes[i].Zone = model.Zone(zones[i : i+1])
			s.settleCopies(t)
			s.settleSeats(t)
		}
		for range 3 {
			s.requireSpread(t, zones)
			seats := zonesOf(s.View, s.settleSeats(t))
			for _, zone := range seats {
				require.LessOrEqual(t, strings.Count(seats, string(zone)), len(seats)/2, "%s has the seats %s", zones, seats)
			}
			zone := model.Zone(rune('a' + rng.IntN(3)))
			s.lose(zone, true)
			s.write(rng, 5)
			s.settleCopies(t)
			s.settleSeats(t)
			for _, e := range s.extents {
				require.GreaterOrEqual(t, s.View.Spread(func(n *model.Node) bool { return n.Serves() && slices.Contains(e.Whole, n.ID) }).Zones, 2, zones)
			}
			s.lose(zone, false)
			s.settleCopies(t)
		}
	}
}

func TestAZoneThatIsAwaySetsOffNoCopy(t *testing.T) {
	for _, zones := range []string{"abc", "abcabc", "abcabcabc", "abcdabcd", "abcab"} {
		s := newSite(zones)
		s.write(rand.New(rand.NewPCG(1, 0)), 100)
		s.lose("c", true)
		s.settleCopies(t)
		s.lose("c", false)
		s.settleCopies(t)
		require.Zero(t, s.copied, zones)
	}
}

func TestCopiesOfAZoneAreMadeAgain(t *testing.T) {
	for name, c := range map[string]struct {
		change func(s *site)
		whole  ids
		want   string // the zones of the live copies
	}{
		"in it, if one store is lost":       {func(s *site) { s.View.Nodes[2].Down, s.Lost[3] = true, true }, ids{1, 2, 3}, "abc"},
		"in it, once one store is back":     {func(s *site) { s.lose("c", true); s.View.Nodes[5].Down, s.Lost[6] = false, false }, ids{1, 2, 3}, "abc"},
		"elsewhere, if one is left":         {func(s *site) { s.lose("c", true) }, ids{1, 3, 6}, "ab"},
		"elsewhere, if an operator says so": {func(s *site) { s.lose("c", true); s.View.Nodes[2].Draining = true }, ids{1, 2, 3}, "aab"},
	} {
		s := newSite("abcabcabc")
		s.extents = []model.Extent{{ID: 1, Sealed: true, Stores: c.whole, Whole: c.whole}}
		c.change(s)
		s.settleCopies(t)
		require.Equal(t, c.want, zonesOf(s.View, slices.DeleteFunc(slices.Clone(s.extents[0].Whole), func(id model.NodeID) bool { return !s.View.Serves(id) })), name)
	}
}

func TestWhatIsDownToOneCopyGoesFirstAndTheRestHasABudget(t *testing.T) {
	s := newSite("-----")
	s.View.Nodes[0].Down, s.View.Nodes[1].Down, s.Lost[1], s.Lost[2] = true, true, true, true
	add := func(n int, stores ids) {
		for range n {
			s.extents = append(s.extents, model.Extent{ID: model.ExtentID(len(s.extents) + 1), Sealed: true, Length: 1 << 30, Stores: stores, Whole: stores})
		}
	}
	add(100, ids{1, 3, 4})
	placements, postponed := s.Rereplicate(s.extents)
	require.True(t, postponed)
	require.Len(t, placements, copyBudget>>30)

	add(10, ids{1, 2, 3})
	placements, _ = s.Rereplicate(s.extents)
	require.Len(t, placements, 10)
	for _, p := range placements {
		require.Greater(t, p.Extent, model.ExtentID(100))
	}
}

func TestANewExtentLiesInAsManyZonesAsItCan(t *testing.T) {
	s := Stores{View: zoned("aaabbbccc", 0)}
	require.Equal(t, ids{2, 4, 7}, s.NewExtent(2, nil, nil))
	require.Equal(t, "aab", zonesOf(s.View, s.NewExtent(2, ids{7, 8, 9}, nil)))
	require.Equal(t, "aab", zonesOf(s.View, s.NewExtent(2, ids{4, 5, 6, 7, 8, 9}, nil)), "one zone alone would confirm nothing")
	for i := range 6 {
		s.View.Nodes[3+i].Down = true
	}
	require.Nil(t, s.NewExtent(2, nil, nil))
	require.True(t, s.View.LacksStores())

	s.View = zoned("aaab", 0)
	s.View.Nodes[3].Down = true
	require.Len(t, s.NewExtent(2, nil, nil), 3, "of two zones, one must do")
}

func TestSeatsInUnequalZones(t *testing.T) {
	for zones, want := range map[string]string{"aaabc": "abc", "aaaabbc": "aabbc", "aabc": "abc", "aaabb": "aaabb", "aaaaa": "aaaaa"} {
		s := newSite(zones)
		require.Equal(t, want, zonesOf(s.View, s.settleSeats(t)), zones)
	}
}

func TestTheLeaderKeepsItsSeatWhenAZoneReturns(t *testing.T) {
	view := zoned("aaabbcc", 5)
	require.Contains(t, listed(Seats(view, view.Nodes[2], liveness.Roll{}, time.Minute, nil)), model.NodeID(3))
}

func TestTheLastWorkingStoreOfASecondZoneIsIndispensable(t *testing.T) {
	view := zoned("aabbc", 0)
	view.Nodes[3].Down, view.Nodes[4].Down = true, true
	require.Contains(t, Indispensable(view, view.Nodes[2]), "in one zone")
	require.Empty(t, Indispensable(view, view.Nodes[0]))
}

func TestAFarEdgesConsumersHoldNothingBack(t *testing.T) {
	view := zoned("abcz", 3)
	view.Nodes[3].Roles = model.Edge
	vitals := func(id model.NodeID) control.Vitals {
		if id == 4 {
			return control.Vitals{Audience: control.Audience{Consumers: 900, Reading: 900, Weight: 900, Delay: 900, Slip: 900}}
		}
		return control.Vitals{Audience: control.Audience{Consumers: 1, Reading: 1, Weight: 1, Delay: 1}}
	}
	require.Equal(t, model.Following{Consumers: 3, Fanout: 1, Delay: 1, Slip: 1}, new(Audience).Sum(view, vitals, time.Time{}))
	require.Equal(t, map[model.NodeID]int{1: 1, 2: 1, 3: 1}, EdgeShares(view, nil, vitals))
}
