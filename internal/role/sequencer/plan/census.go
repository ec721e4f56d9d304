package plan

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/catalog"
)

// Census counts the copies of extents.
type Census struct {
	Bytes                        int64 // of one copy
	Extents                      int
	UnderReplicated, Unavailable int
	PerNode                      map[model.NodeID]int
	// Parked are the extents with no live copy that hold only parked commits. No replay needs them, so Unavailable leaves them out.
	Parked []model.ExtentID
}

// TakeCensus is CountCopies for a catalog whose events up to spent are in segments, or have expired.
func TakeCensus(view *model.View, c catalog.Catalog, spent model.Seq, now time.Duration) Census {
	census := CountCopies(view, c.Kinds, now)
	for e := range c.Expiring(0, spent) {
		if e.Length > 0 && !slices.ContainsFunc(presumedCopies(e, now), view.Serves) {
			census.Unavailable--
			census.Parked = append(census.Parked, e.ID)
		}
	}
	return census
}

// presumedCopies leaves out a store that is only to get a copy.
func presumedCopies(e *model.Extent, now time.Duration) []model.NodeID {
	if !e.Sealed || now < e.ReportsDue {
		return e.Holders()
	}
	return e.Whole
}

// CountCopies takes a census at a log time. Only copies on stores that serve them count.
func CountCopies(view *model.View, kinds iter.Seq[catalog.Kind], now time.Duration) Census {
	up, stores := map[model.NodeID]bool{}, 0
	for _, n := range view.Nodes {
		up[n.ID] = n.Serves()
		if n.Roles.Has(model.Store) && !n.Draining && !Superseded(view, n) {
			stores++
		}
	}
	isUp := func(id model.NodeID) bool { return up[id] }
	census := Census{PerNode: map[model.NodeID]int{}}
	for e := range kinds {
		census.Extents += e.Count
		census.Bytes += e.Bytes
		holders := e.Holders()
		for _, id := range holders {
			census.PerNode[id] += e.Count
		}
		copies := presumedCopies(e.Extent, now)
		if e.Sealed && len(holders) > 0 && model.Count(copies, isUp) < min(stores, model.Copies) {
			census.UnderReplicated += e.Count
		}
		if e.Length > 0 && model.Count(copies, isUp) == 0 {
			census.Unavailable += e.Count
		}
	}
	return census
}

// LeavesOneStore reports whether a node could go if one copy of each event were enough, and all other stores but one are leaving too.
func LeavesOneStore(view *model.View, leaving model.Node) bool {
	staying := model.Count(view.Nodes, func(n model.Node) bool { return n.ID != leaving.ID && n.Roles.Has(model.Store) && !n.Draining })
	return staying == 1 && Indispensable(&model.View{SyncCopies: 1, Nodes: view.Nodes}, leaving) == ""
}

// Indispensable says what the cluster would lack without a node, or "".
func Indispensable(view *model.View, leaving model.Node) string {
	if Superseded(view, leaving) {
		return ""
	}
	rest := model.View{SyncCopies: view.SyncCopies, Nodes: slices.DeleteFunc(slices.Clone(view.Nodes), func(n model.Node) bool { return n.ID == leaving.ID })}
	for role := model.Ingest; role <= model.Edge; role <<= 1 {
		need := model.Spread{Stores: 1}
		if role == model.Store {
			need = rest.Need()
		}
		switch left := rest.Spread(func(n *model.Node) bool { return n.Takes(role) }); {
		case !leaving.Roles.Has(role):
		case left.Stores < need.Stores:
			return fmt.Sprintf("the cluster would have %d working %s nodes, and needs %d", left.Stores, role, need.Stores)
		case left.Zones < need.Zones:
			return "the cluster would have working stores in one zone, and needs two"
		}
	}
	return ""
}
