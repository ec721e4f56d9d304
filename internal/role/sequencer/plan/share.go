package plan

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// EdgeShare is the weight beyond which a late edge sends consumers away, or 0 for a lone one.
func EdgeShare(view *model.View, vitals func(model.NodeID) control.Vitals) int {
	var edges []control.Audience
	for _, n := range view.Nodes {
		if n.Takes(model.Edge) && !view.Far(n) {
			edges = append(edges, vitals(n.ID).Audience)
		}
	}
	return evenShare(edges)
}

// evenShare has the crowded edges share only with those that are twice as quick. A move costs a handshake and a replay, and a late edge would pass it on.
func evenShare(edges []control.Audience) int {
	if len(edges) < 2 {
		return 0
	}
	mean := func(counts func(control.Audience) bool) int {
		weight, count := 0, 0
		for _, edge := range edges {
			if counts(edge) {
				weight, count = weight+edge.Weight, count+1
			}
		}
		return (weight + count - 1) / count
	}
	even := mean(func(control.Audience) bool { return true })
	var worst time.Duration
	for _, edge := range edges {
		if edge.Weight > even {
			worst = max(worst, lateness(edge))
		}
	}
	if worst == 0 {
		return even
	}
	return mean(func(edge control.Audience) bool { return edge.Weight > even || 2*lateness(edge) <= worst })
}

// lateness leaves out slow clients, unless the edge has no others.
func lateness(edge control.Audience) time.Duration { return max(edge.Delay, edge.Worst, edge.Least) }
