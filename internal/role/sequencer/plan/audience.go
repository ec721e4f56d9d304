package plan

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
)

// slipAllowance is how many times the typical consumer's delay the others may slip.
const slipAllowance = 6

// Audience sums up the edges in the one delay that a drain follows: that of the edge with the median reading consumer, unless
// some slip far, or a busy edge's link has a queue to every peer.
func Audience(edges []control.Vitals) (all control.Audience) {
	for _, edge := range edges {
		all.Consumers, all.Reading = all.Consumers+edge.Consumers, all.Reading+edge.Reading
		all.FanOut += cmp.Or(edge.FanOut, float64(edge.Consumers))
		all.Weight, all.Slip = all.Weight+edge.Weight, max(all.Slip, edge.Slip)
		if links := edge.Progress.Links; edge.Output > heavyOutput && len(links) > 0 {
			all.Slip = max(all.Slip, slipAllowance*slices.MinFunc(links, func(a, b control.LinkDelay) int { return cmp.Compare(a.Delay, b.Delay) }).Delay)
		}
	}
	slices.SortFunc(edges, func(a, b control.Vitals) int { return cmp.Compare(a.Delay, b.Delay) })
	for i, quicker := 0, 0; 2*quicker < all.Reading; i++ {
		all.Delay, quicker = edges[i].Delay, quicker+edges[i].Reading
	}
	all.Delay = max(all.Delay, all.Slip/slipAllowance)
	return all
}
