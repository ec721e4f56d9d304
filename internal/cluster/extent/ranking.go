package extent

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

const (
	shunFor = 2 * time.Second
	// A live read is hedged after a few times what reads have lately taken, so
	// that overload does not multiply itself.
	minLivePatience = 20 * time.Millisecond
	maxLivePatience = 250 * time.Millisecond
	// Bytes from another zone are charged for, so a busy moment is no reason to turn there.
	minCrossingPatience = 100 * time.Millisecond
	// A bulk read may rightly be waiting behind live writes.
	bulkPatience = time.Second
	// timePerByte allows for a link of 100 MB/s.
	timePerByte = 10 * time.Nanosecond
)

// ranking remembers how stores have answered, to choose whom to ask first.
type ranking struct {
	self string
	// upkeep leaves a store that has less than a whole share, even for another zone. Every segment would wait for it.
	upkeep bool

	mu      sync.Mutex
	busy    map[model.NodeID]int // reads under way
	shunned map[model.NodeID]time.Time
	usual   time.Duration // moving average of live reads
}

// order returns the direct routes to those of stores that are members, best first.
func (r *ranking) order(view *model.View, stores []model.NodeID, now time.Time) (routes []route) {
	for _, i := range rand.Perm(len(stores)) {
		if node, ok := view.Node(stores[i]); ok && !slices.Contains(routes, route{store: node}) {
			routes = append(routes, route{store: node})
		}
	}
	zone := r.zone(view)
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.shunned, func(_ model.NodeID, until time.Time) bool { return now.After(until) })
	burden := func(store model.NodeID) float64 { return float64(r.busy[store]+1) / view.Shares.Of(store) }
	slices.SortStableFunc(routes, func(a, b route) int {
		return cmp.Or(cmp.Compare(r.class(view, a.store, zone), r.class(view, b.store, zone)), cmp.Compare(burden(a.store.ID), burden(b.store.ID)))
	})
	return routes
}

func (r *ranking) zone(view *model.View) model.Zone {
	if i := slices.IndexFunc(view.Nodes, func(n model.Node) bool { return n.Addr == r.self && !n.Down }); i >= 0 {
		return view.Nodes[i].Zone
	}
	return ""
}

// nearest returns the best of stores, if that is in the reader's zone and has been answering well.
func (r *ranking) nearest(view *model.View, stores []model.NodeID, now time.Time) (store model.Node, found bool) {
	routes := r.order(view, stores, now)
	if len(routes) == 0 {
		return store, false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return routes[0].store, r.class(view, routes[0].store, r.zone(view)) <= 1
}

// class is lower for a store that is better for a reader in a zone.
func (r *ranking) class(view *model.View, node model.Node, zone model.Zone) int {
	_, shunned := r.shunned[node.ID]
	switch {
	case node.Down:
		return 4
	case shunned || node.Degraded != "" || r.upkeep && node.Addr != r.self && view.Shares.Of(node.ID) < 1:
		return 3
	case node.Zone != zone:
		return 2
	case node.Addr != r.self:
		return 1
	}
	return 0
}

// occupy counts a read against a store until release is called.
func (r *ranking) occupy(store model.NodeID) (release func()) {
	add := func(n int) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.busy[store] += n
		if r.busy[store] == 0 {
			delete(r.busy, store)
		}
	}
	add(1)
	return func() { add(-1) }
}

func (r *ranking) patience(lane rpc.Lane, size uint32) time.Duration {
	if lane == rpc.Bulk {
		return bulkPatience
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return min(max(4*r.usual, minLivePatience)+time.Duration(size)*timePerByte, maxLivePatience)
}

func (r *ranking) judge(a answer, lane rpc.Lane, now time.Time) {
	switch {
	case errors.Is(a.err, ErrNoRecord): // quick, and normal for the last of three copies
	case a.err != nil:
		r.shun(a.store.ID, now)
	default:
		r.mu.Lock()
		defer r.mu.Unlock()
		if a.took < maxLivePatience || lane == rpc.Bulk && a.took < bulkPatience { // a later answer may have had no hedge to beat
			delete(r.shunned, a.store.ID)
		}
		if lane != rpc.Bulk {
			r.usual += (min(a.took, maxLivePatience) - r.usual) / 16
		}
	}
}

func (r *ranking) shun(store model.NodeID, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shunned[store] = now.Add(shunFor)
}
