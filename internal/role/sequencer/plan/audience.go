package plan

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
)

// Audience sums up the edges. Its delay is that of the edge with the median reading
// consumer, so neither one bad edge nor a minority of slow links holds a drain back.
func Audience(edges []control.Audience) (all control.Audience) {
	for _, edge := range edges {
		all.Consumers, all.Reading = all.Consumers+edge.Consumers, all.Reading+edge.Reading
	}
	slices.SortFunc(edges, func(a, b control.Audience) int { return cmp.Compare(a.Delay, b.Delay) })
	for i, quicker := 0, 0; 2*quicker < all.Reading; i++ {
		all.Delay, quicker = edges[i].Delay, quicker+edges[i].Reading
	}
	return all
}
