package tree

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func edges(count int) *model.View {
	view := &model.View{}
	for id := 1; id <= count; id++ {
		view.Nodes = append(view.Nodes, model.Node{ID: model.NodeID(id), Addr: strconv.Itoa(id), Roles: model.Edge})
	}
	return view
}

func TestTheTreeIsBoundedAndHasNoCycles(t *testing.T) {
	for count, depth := range map[int]int{1: 0, 3: 0, 4: 1, 12: 1, 13: 2, 200: 4, 2000: 6} {
		view, children, deepest := edges(count), map[Source]int{}, 0
		for _, n := range view.Nodes {
			place := PlaceOf(n.ID, view, 1)
			children[place.Sources[0]]++
			deepest = max(deepest, place.Depth)
			require.Equal(t, place.Depth <= 1, slices.Contains(place.Sources, Stores))
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(place.Sources))), len(place.Sources))
			for _, source := range place.Sources {
				id, _ := strconv.Atoi(string(source))
				require.Less(t, model.NodeID(id), n.ID)
			}
		}
		require.Equal(t, depth, deepest)
		require.Equal(t, min(count, Roots), children[Stores])
		for _, n := range children {
			require.LessOrEqual(t, n, FanOut)
		}
	}
}

func TestOnlyWorkingEdgesAreParents(t *testing.T) {
	view := edges(7)
	view.Nodes[0].Down, view.Nodes[1].Resting, view.Nodes[2].Roles = true, true, model.Store
	require.Equal(t, []Source{Stores}, PlaceOf(6, view, 1).Sources)
	require.Equal(t, []Source{"4", "5", "6", Stores}, PlaceOf(7, view, 1).Sources)
}

// switches runs a route that has had a calm minute, and returns when it changed source.
func switches(length time.Duration, observe func(at time.Duration, source Source) (silence, lag time.Duration)) (times []time.Duration) {
	var route Route
	start := time.Unix(1000, 0)
	route.Move(Place{Depth: 1, Sources: []Source{"a", "b", "c"}}, start.Add(-time.Minute))
	for at := time.Duration(0); at < length; at += 25 * time.Millisecond {
		silence, lag := observe(at, route.Source())
		if route.Observe(start.Add(at), start.Add(at-silence), lag) {
			times = append(times, at)
		}
	}
	return times
}

func TestASilentParentIsLeftAndLaterTriedAgain(t *testing.T) {
	times := switches(time.Minute, func(at time.Duration, source Source) (silence, lag time.Duration) {
		if source == "a" && at < time.Second {
			return at, 0
		}
		return 0, 0
	})
	require.Equal(t, []time.Duration{425 * time.Millisecond, 30450 * time.Millisecond}, times)
}

func TestASlowParentIsLeftButNotOneThatIsCatchingUp(t *testing.T) {
	times := switches(20*time.Second, func(at time.Duration, source Source) (silence, lag time.Duration) {
		if source == "a" {
			return 0, at
		}
		return 0, max(0, time.Second-at/10)
	})
	require.Equal(t, []time.Duration{500 * time.Millisecond}, times)
}

func TestAnEdgeWhoseOwnLinkIsSlowSwitchesEverLessOften(t *testing.T) {
	times := switches(30*time.Second, func(at time.Duration, _ Source) (silence, lag time.Duration) { return 0, at })
	require.Less(t, len(times), 10)
	require.Greater(t, times[len(times)-1]-times[len(times)-2], 4*time.Second)
}

func TestFewEdgesAssembleTheirOwnShards(t *testing.T) {
	view := edges(500)
	for share, want := range map[float64]int{1: 3, 0.75: 3, 0.5: 12, 0.25: 39, 0.001: 39} {
		assembling := 0
		for _, n := range view.Nodes {
			if PlaceOf(n.ID, view, share).Sources[0] == Stores {
				assembling++
			}
		}
		require.Equal(t, want, assembling, "with a share of %v", share)
	}
}

func TestEveryEdgeOfTwoOrMoreHasAStandbyOtherThanItsSource(t *testing.T) {
	for _, count := range []int{1, 2, 3, 4, 50} {
		view, asked := edges(count), map[Source]int{}
		for _, n := range view.Nodes {
			var route Route
			route.Move(PlaceOf(n.ID, view, 1), time.Time{})
			asked[route.Standby()]++
			for range route.place.Sources {
				require.Equal(t, count == 1, route.Standby() == route.Source())
				require.NotEqual(t, Source(n.Addr), route.Standby())
				route.Fail(time.Time{})
			}
		}
		for _, n := range asked {
			require.LessOrEqual(t, n, 2*FanOut)
		}
	}
}

func TestHedgesTakeABoundedShareOfTheTime(t *testing.T) {
	var hedge Hedge
	now := time.Unix(0, 0)
	hedged := func(length time.Duration, late bool) (total time.Duration) {
		for range length / HedgeAfter {
			if now = now.Add(HedgeAfter); hedge.Observe(now, late) {
				total += HedgeAfter
			}
		}
		return total
	}
	require.Zero(t, hedged(time.Minute, false))
	require.Equal(t, 2*time.Second, hedged(2*time.Second, true))
	require.InDelta(t, 20, hedged(100*time.Second, true).Seconds(), 1)
	require.Zero(t, hedged(10*time.Second, false))
	require.Equal(t, 2*time.Second, hedged(2*time.Second, true))
}

func TestTheStandbyIsSeldomPromotedAndNeverAtARoot(t *testing.T) {
	start := time.Unix(0, 0)
	var root, child Route
	root.Move(PlaceOf(1, edges(4), 1), start)
	require.False(t, root.Promote(start.Add(time.Hour)))

	child.Move(PlaceOf(4, edges(4), 1), start)
	var sources []Source
	for second := range 16 {
		if child.Promote(start.Add(time.Duration(second) * time.Second)) {
			sources = append(sources, child.Source())
		}
	}
	require.Equal(t, []Source{"2", "3", "1"}, sources)
}
