package model

import (
	"fmt"
	"regexp"
	"slices"
)

// Zone names machines that may be lost together. It is empty for a node that was given none.
type Zone string

var zoneName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// UnmarshalText takes the names that clouds and Kubernetes labels have.
func (z *Zone) UnmarshalText(text []byte) error {
	if len(text) > 0 && !zoneName.Match(text) {
		return fmt.Errorf("%.80q is no name for a zone: use up to 63 letters, digits, dots, hyphens and underscores, such as eu-west-1a", text)
	}
	*z = Zone(text)
	return nil
}

// SharesZone reports whether the two would be lost together. A node without a zone is one by itself.
func (n *Node) SharesZone(other *Node) bool {
	return n.ID == other.ID || n.Zone != "" && n.Zone == other.Zone
}

// Spread is how many stores have something, and in how many zones. It counts no further than Copies.
type Spread struct{ Stores, Zones int }

// Covers reports whether it is at least as wide as need.
func (s Spread) Covers(need Spread) bool { return s.Stores >= need.Stores && s.Zones >= need.Zones }

// Max is the narrowest spread that covers both.
func (s Spread) Max(other Spread) Spread {
	return Spread{max(s.Stores, other.Stores), max(s.Zones, other.Zones)}
}

// Spread measures the members that match.
func (v *View) Spread(match func(*Node) bool) (s Spread) {
	var zones [Copies]*Node
	for i := 0; i < len(v.Nodes) && s.Zones < Copies; i++ {
		if n := &v.Nodes[i]; match(n) {
			s.Stores = min(s.Stores+1, Copies)
			if !slices.ContainsFunc(zones[:s.Zones], n.SharesZone) {
				zones[s.Zones], s.Zones = n, s.Zones+1
			}
		}
	}
	return s
}

// Among matches the nodes of a list.
func Among(ids []NodeID) func(*Node) bool {
	return func(n *Node) bool { return slices.Contains(ids, n.ID) }
}

// Need is what must have synced an event. That is two zones once the stores name three, since two are then left when
// one is lost. Stores that are down count, so that no outage lowers it.
func (v *View) Need() Spread {
	need := Spread{max(v.SyncCopies, 1), 1}
	if v.Spread(func(n *Node) bool { return n.Zone != "" && !n.Leaves() && !n.WrittenOff }).Zones == Copies {
		need.Zones = 2
	}
	return need
}

// Durable reports whether an event is saved once the members that match have synced it.
func (v *View) Durable(match func(*Node) bool) bool { return v.Spread(match).Covers(v.Need()) }

// Far reports whether a node is an edge in a zone that has only edges. It serves a distant region, so it is compared
// with nobody, and nothing waits for its consumers.
func (v *View) Far(n Node) bool {
	return n.Zone != "" && n.Roles == Edge && !slices.ContainsFunc(v.Nodes, func(other Node) bool { return other.Zone == n.Zone && other.Roles != Edge })
}

// Pool returns the sizes of the members that have one. Where events must lie in two zones, each zone's are added up.
func (v *View) Pool(size func(*Node) (bytes int64, counts bool)) (pools []int64) {
	byZone, at := v.Need().Zones > 1, map[Zone]int{}
	for i := range v.Nodes {
		n := &v.Nodes[i]
		bytes, counts := size(n)
		switch pool, known := at[n.Zone]; {
		case !counts:
		case known && byZone && n.Zone != "":
			pools[pool] += bytes
		default:
			at[n.Zone], pools = len(pools), append(pools, bytes)
		}
	}
	return pools
}

// Capacity is how many bytes fit on the members that have a size, if each byte needs all its copies.
func (v *View) Capacity(size func(*Node) (bytes int64, counts bool)) int64 {
	pools := v.Pool(size)
	slices.Sort(pools)
	var total int64
	for _, bytes := range pools {
		total += bytes
	}
	for copies := int64(min(len(pools), Copies)); copies > 0; copies-- {
		largest := pools[len(pools)-1]
		if largest <= total/copies {
			return total / copies
		}
		// The largest holds one copy of everything, and still has room to spare.
		pools, total = pools[:len(pools)-1], total-largest
	}
	return 0
}
