package plan

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// NearAudience leaves out the far edges, for whose consumers nothing waits.
func NearAudience(view *model.View, vitals func(model.NodeID) control.Vitals) control.Audience {
	var edges []control.Vitals
	for _, n := range view.Nodes {
		if !n.Down && !view.Far(n) {
			edges = append(edges, vitals(n.ID))
		}
	}
	return Audience(edges)
}

// Audience sums up the edges in the one delay that a drain follows: that of the edge with the median reading consumer, unless
// some slip far, or a busy edge's link has a queue to every peer.
func Audience(edges []control.Vitals) (all control.Audience) {
	var link time.Duration
	for _, edge := range edges {
		all.Consumers, all.Reading = all.Consumers+edge.Consumers, all.Reading+edge.Reading
		all.Weight += edge.Weight
		if links := edge.Progress.Links; edge.MayFillLink() && len(links) > 0 {
			link = max(link, slices.MinFunc(links, func(a, b control.LinkDelay) int { return cmp.Compare(a.Delay, b.Delay) }).Delay)
		}
	}
	slices.SortFunc(edges, func(a, b control.Vitals) int { return cmp.Compare(a.Delay, b.Delay) })
	for i, quicker := 0, 0; 2*quicker < all.Reading; i++ {
		all.Delay, quicker = edges[i].Delay, quicker+edges[i].Reading
	}
	all.Slip = worstSlip(edges)
	all.Few = max(model.Slipping(all.Slip)-all.Delay, link-all.Delay, 0)
	all.Delay += all.Few
	return all
}

// A drain stops long before consumers have slipped by swamped, so an edge that is there has some other trouble.
const swamped = 2500 * time.Millisecond

// worstSlip passes over those that are swamped on a minority of the edges. A wait for them would make every other edge as late.
func worstSlip(edges []control.Vitals) time.Duration {
	serving := model.Count(edges, func(e control.Vitals) bool { return e.Reading > 0 })
	few := 2*model.Count(edges, func(e control.Vitals) bool { return e.Slip > swamped }) < serving
	var worst time.Duration
	for _, edge := range edges {
		if !few || edge.Slip <= swamped {
			worst = max(worst, edge.Slip)
		} else if edge.Delay <= swamped {
			worst = max(worst, edge.Delay)
		}
	}
	return worst
}
