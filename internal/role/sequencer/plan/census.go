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
		copies := e.Whole // a store that is only to get a copy has none
		if !e.Sealed || now < e.ReportsDue {
			copies = holders
		}
		if e.Sealed && len(holders) > 0 && model.Count(copies, isUp) < min(stores, model.Copies) {
			census.UnderReplicated += e.Count
		}
		if e.Length > 0 && model.Count(copies, isUp) == 0 {
			census.Unavailable += e.Count
		}
	}
	return census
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
