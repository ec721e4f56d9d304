package plan

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
)

// slipAllowance is how many times the typical consumer's delay the others may slip.
const slipAllowance = 6

// Audience sums up the edges in the one delay that a drain follows: that of the edge with the median reading consumer, unless some slip far.
func Audience(edges []control.Audience) (all control.Audience) {
	for _, edge := range edges {
		all.Consumers, all.Reading = all.Consumers+edge.Consumers, all.Reading+edge.Reading
		all.Weight, all.Slip = all.Weight+edge.Weight, max(all.Slip, edge.Slip)
	}
	slices.SortFunc(edges, func(a, b control.Audience) int { return cmp.Compare(a.Delay, b.Delay) })
	for i, quicker := 0, 0; 2*quicker < all.Reading; i++ {
		all.Delay, quicker = edges[i].Delay, quicker+edges[i].Reading
	}
	all.Delay = max(all.Delay, all.Slip/slipAllowance)
	return all
}
