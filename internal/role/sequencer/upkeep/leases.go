package upkeep

import (
	"maps"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// leaseTime ends the wait for a store that is up and hangs. Work that is done twice does no harm.
const leaseTime = 3 * time.Minute

// leases are the segments that stores are working on.
type leases map[model.ExtentID]lease

type lease struct {
	node  model.NodeID
	until time.Time
}

// release ends the leases of a store that asks for more work, and all that have lapsed.
func (l leases) release(asking model.NodeID, view *model.View, now time.Time) {
	maps.DeleteFunc(l, func(_ model.ExtentID, taken lease) bool {
		n, member := view.Node(taken.node)
		return taken.node == asking || !member || n.Down || now.After(taken.until)
	})
}

// take reports false if another store has the segment.
func (l *leases) take(id model.ExtentID, node model.NodeID, now time.Time) bool {
	if _, taken := (*l)[id]; taken {
		return false
	}
	if *l == nil {
		*l = leases{}
	}
	(*l)[id] = lease{node, now.Add(leaseTime)}
	return true
}
