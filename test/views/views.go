// Package views makes the views of small clusters, for tests of the leader's decisions.
package views

import (
	"strings"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Cluster has nodes 1 to n, with every role, of which the first voters vote.
func Cluster(n, voters int) *model.View {
	view := &model.View{ClusterVersion: model.NewestVersion, SyncCopies: min(n, 2)}
	for i := range n {
		view.Nodes = append(view.Nodes, model.Node{ID: model.NodeID(i + 1), Addr: string(rune('a' + i)), Roles: model.AllRoles, Voter: i < voters})
	}
	return view
}

// IDs lists those of some nodes.
func IDs(nodes []model.Node) (out []model.NodeID) {
	for _, n := range nodes {
		out = append(out, n.ID)
	}
	return out
}

// Zoned is a cluster with a node for each letter, which is its zone. A dash has none.
func Zoned(zones string, voters int) *model.View {
	view := Cluster(len(zones), voters)
	for i := range view.Nodes {
		view.Nodes[i].Zone = model.Zone(strings.Trim(zones[i:i+1], "-"))
	}
	return view
}
