// Package tree decides where each edge gets the live feed. It does no I/O and
// reads no clock.
package tree

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// Roots is how many edges assemble the feed from the stores.
	Roots = 3
	// FanOut is small because each child costs its parent's link a whole feed.
	FanOut = 3
)

// mayAssemble is the largest share of the feed that an edge may take from the
// stores, by depth. So at most 39 edges assemble, and 14.25 feeds between them.
var mayAssemble = [...]float64{1, 1.0 / 2, 1.0 / 4}

// Source is an edge's cluster address, or Stores.
type Source string

// Stores, as a source, means that the edge assembles the feed itself.
const Stores Source = ""

// Upstream is an edge's position in the tree.
type Upstream struct {
	Depth   int      // 0 for an edge that assembles
	Sources []Source // best first; never empty
	// Partial is set if it assembles a part of the feed. Any other source would first have to fetch that part too.
	Partial bool
}

// UpstreamOf lays each zone's edges out level by level, in the order of their ids, but voters last, since every event
// waits for their cores. So the tree carries no byte between zones, and a far edge feeds no near one. Those without a
// zone make one tree. Every first choice comes before its child, so edges whose views differ form
// no cycle, unless they differ on who votes. Then, or if two roots turn to each other, both get nothing and go back.
//
// Share is the part of the feed that the edge's readers need. An edge near the
// top that needs little assembles it itself, or the roots' links would have to
// carry all the shards of those below them.
func UpstreamOf(self model.NodeID, view *model.View, share float64) Upstream {
	var before, after []Source
	own, _ := view.Node(self)
	edges := 0
	for _, n := range votersLast(view.Nodes) {
		if !n.Takes(model.Edge) || n.Zone != own.Zone {
			continue
		}
		edges++
		if n.Voter == own.Voter && n.ID < self || own.Voter && !n.Voter {
			before = append(before, Source(n.Addr))
		} else if n.ID != self && len(before)+len(after) < Roots-1 {
			after = append(after, Source(n.Addr))
		}
	}
	var above []Source // the level above ours
	depth, rest := 0, before
	for width := Roots; len(rest) >= width; width *= FanOut {
		depth, above, rest = depth+1, rest[:width], rest[width:]
	}
	if edges == Roots+1 { // packing the feed for one child would cost more than its reads
		depth = 0
	}
	if depth == 0 {
		roots := slices.Concat(after, before)
		return Upstream{Sources: append([]Source{Stores}, roots[:min(len(roots), Roots-1)]...), Partial: share < 1}
	}
	// Neighbours in a level descend from different roots, so a root's trouble
	// never reaches all three choices. Siblings scatter when their parent fails.
	parent, sibling := len(rest)%len(above), len(rest)/len(above)
	sources := []Source{above[parent]}
	for step := 1; step < Roots; step++ {
		sources = append(sources, above[(parent+step+Roots*sibling)%len(above)])
	}
	if depth < len(mayAssemble) && share <= mayAssemble[depth] {
		return Upstream{Sources: append([]Source{Stores}, sources...), Partial: true}
	}
	if depth == 1 {
		if sibling%2 == 1 {
			slices.Reverse(sources[1:])
		}
		// Deeper edges never turn to the stores: trouble there would bring them all.
		sources = append(sources, Stores)
	}
	return Upstream{Depth: depth, Sources: sources}
}

func votersLast(nodes []model.Node) []model.Node {
	var others, voters []model.Node
	for _, n := range nodes {
		if n.Voter {
			voters = append(voters, n)
		} else {
			others = append(others, n)
		}
	}
	return append(others, voters...)
}
