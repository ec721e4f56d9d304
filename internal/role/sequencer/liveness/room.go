package liveness

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// A node whose feed or typical consumer waits busyDelay, or that has not run for so much of the last half second, has no cores to spare.
	busyDelay = 100 * time.Millisecond
	// crowdSettles is how long after a loss its consumers keep the other edges late.
	crowdSettles = settleTime + time.Second
)

func isBusy(v control.Vitals) bool { return max(v.Behind, v.Delay, v.Progress.Lost) > busyDelay }

// work is about the bytes a second that a node's hosts and consumers cost it. Each event goes on to two stores, compressed.
func work(v control.Vitals) float64 { return 2.5*v.Progress.Intake + v.Output }

// meanWeight is that of the consumers of an edge that takes some.
func meanWeight(view *model.View, contacts map[model.NodeID]Contact) int {
	weight, edges := 0, 0
	for _, n := range view.Nodes {
		if n.Takes(model.Edge) && !view.Far(n) {
			weight, edges = weight+contacts[n.ID].Vitals.Weight, edges+1
		}
	}
	return max(weight+edges-1, 0) / max(edges, 1)
}
