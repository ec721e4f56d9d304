package plan

import (
	"math"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// EdgeShares has the weight beyond which each late edge sends consumers away. A lone one has none.
func EdgeShares(view *model.View, shares model.Shares, vitals func(model.NodeID) control.Vitals) map[model.NodeID]int {
	var edges []sharer
	for _, n := range view.Nodes {
		if n.Takes(model.Edge) && !view.Far(n) {
			v := vitals(n.ID)
			edges = append(edges, sharer{n.ID, v.Weight, float64(v.Progress.Cores) * shares.Of(n.ID), lateness(v.Audience)})
		}
	}
	return evenShares(edges)
}

type sharer struct {
	id     model.NodeID
	weight int
	cores  float64 // as far as its share lets it use them
	late   time.Duration
}

// evenShares divides the weight by cores, since a drain goes at the pace of the edge that has the most for each.
// The crowded edges share only with those that are twice as quick. A move costs a handshake and a replay, and a late edge would pass it on.
func evenShares(edges []sharer) map[model.NodeID]int {
	if len(edges) < 2 {
		return nil
	}
	if slices.ContainsFunc(edges, func(e sharer) bool { return e.cores == 0 }) { // it has yet to report
		for i := range edges {
			edges[i].cores = 1
		}
	}
	even := divide(edges, edges)
	var worst time.Duration
	for _, e := range edges {
		if e.weight > even[e.id] {
			worst = max(worst, e.late)
		}
	}
	if worst == 0 {
		return even
	}
	return divide(slices.DeleteFunc(slices.Clone(edges), func(e sharer) bool { return e.weight <= even[e.id] && 2*e.late > worst }), edges)
}

// divide gives every edge the weight for each core that the sharing ones have between them.
func divide(sharing, all []sharer) map[model.NodeID]int {
	weight, cores, shares := 0, 0.0, make(map[model.NodeID]int, len(all))
	for _, e := range sharing {
		weight, cores = weight+e.weight, cores+e.cores
	}
	for _, e := range all {
		shares[e.id] = int(math.Ceil(float64(weight) * e.cores / cores))
	}
	return shares
}

// lateness leaves out slow clients, unless the edge has no others.
func lateness(edge control.Audience) time.Duration { return max(edge.Delay, edge.Worst, edge.Least) }
