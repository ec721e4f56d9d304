package plan

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
)

// slipAllowance is how many times the typical consumer's delay the others may slip.
const slipAllowance = 6

// Audience sums up the edges in the one delay that a drain follows. That is the median reading consumer's, unless others slip far:
// any one that waits for the relay itself, or those with a tenth of the bytes on two edges, if there are two.
func Audience(edges []control.Audience) (all control.Audience) {
	edges = slices.DeleteFunc(edges, func(edge control.Audience) bool { return edge.Consumers == 0 })
	for _, edge := range edges {
		all.Consumers, all.Reading = all.Consumers+edge.Consumers, all.Reading+edge.Reading
		all.Weight, all.Starved = all.Weight+edge.Weight, max(all.Starved, edge.Starved)
	}
	slices.SortFunc(edges, func(a, b control.Audience) int { return cmp.Compare(a.Delay, b.Delay) })
	for i, quicker := 0, 0; 2*quicker < all.Reading; i++ {
		all.Delay, quicker = edges[i].Delay, quicker+edges[i].Reading
	}
	slices.SortFunc(edges, func(a, b control.Audience) int { return cmp.Compare(b.Tail, a.Tail) })
	for _, edge := range edges[:min(2, len(edges))] {
		all.Tail = edge.Tail
	}
	all.Delay = max(all.Delay, max(all.Tail, all.Starved)/slipAllowance)
	return all
}
