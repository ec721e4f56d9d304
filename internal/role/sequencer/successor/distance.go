package successor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
)

// Round trips are compared in steps of grain, so that the zones of one region are all equally near.
const grain = liveness.SameRegion

// Nearness is the need to be as near to a quorum as any voter, since every event waits for that round trip.
// The heir must have what the leader would otherwise take the lead back for.
func (l Leader) Nearness(others []Need) Need {
	nearer := func(n model.Node) bool {
		view, roll := l.View(), l.Roll()
		theirs, known := toQuorum(view, roll, n.ID)
		own, _ := toQuorum(view, roll, l.ID)
		return known && theirs+grain < own && n.Voter && n.Degraded == "" && n.Takes(model.Sequencer) && roll.Sound(n.ID) &&
			roll.Contacts[n.ID].Vitals.Hears >= roll.CountAlive()
	}
	return Need{
		Why: "another voter is nearer to a quorum",
		Lacks: func() bool {
			return slices.ContainsFunc(l.View().Nodes, func(n model.Node) bool { return n.Voter && nearer(n) })
		},
		Has: func(ctx context.Context, n model.Node) bool {
			return nearer(n) && !slices.ContainsFunc(others, func(need Need) bool { return !need.Has(ctx, n) })
		},
		Every: time.Second, Lasts: 3 * time.Second, Again: time.Minute,
	}
}

// toQuorum is the round trip in which a voter hears from a majority, of those that are alive.
func toQuorum(view *model.View, roll liveness.Roll, id model.NodeID) (trip time.Duration, known bool) {
	trips := append(toVoters(view, roll, id), 0)
	slices.Sort(trips)
	if others := model.Count(view.Nodes, func(n model.Node) bool { return n.Voter }) / 2; others < len(trips) {
		return trips[others], true
	}
	return 0, false
}

func toVoters(view *model.View, roll liveness.Roll, id model.NodeID) (trips []time.Duration) {
	for _, to := range roll.Contacts[id].Vitals.Progress.Distances {
		if n, _ := view.Node(to.Peer); n.Voter && !n.Down {
			trips = append(trips, to.Delay)
		}
	}
	return trips
}

// Turns orders the voters as they are to stand when a leader falls silent: those of its zone last, since they may be
// lost with it, and otherwise the nearest to a quorum first. It also returns the longest round trip between voters.
func Turns(view *model.View, roll liveness.Roll, leader model.NodeID) (order []model.NodeID, longest time.Duration) {
	led, _ := view.Node(leader)
	rank := map[model.NodeID]time.Duration{}
	for _, n := range view.Nodes {
		if !n.Voter {
			continue
		}
		trip, _ := toQuorum(view, roll, n.ID)
		rank[n.ID] = trip.Round(2 * grain)
		if n.Down || n.SharesZone(&led) {
			rank[n.ID] = time.Hour
		}
		order, longest = append(order, n.ID), slices.Max(append(toVoters(view, roll, n.ID), longest))
	}
	slices.SortStableFunc(order, func(a, b model.NodeID) int { return cmp.Compare(rank[a], rank[b]) })
	return order, longest
}
