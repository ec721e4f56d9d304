package plan

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Division is what divides the stores between the window and the kept records. Its sizes are of one copy.
type Division struct {
	// Asked is --max-kept, or 0.
	Asked int64
	// Capacity is what the stores hold with all copies, or 0 if that is not known. Events is what the window takes of it now.
	Capacity, Events int64
	// Projected is what the window takes once it spans its Stay at the live rate. Age is how long it has had to grow.
	Projected int64
	Age, Stay time.Duration
	// Replaced is the size of the kept files that stay on the stores only for backups.
	Replaced int64
	// InBucket says that the kept files leave the stores.
	InBucket bool
}

// KeptRoom returns the limits of the kept records.
//
// By default they get what the window leaves, less a quarter of the stores that lets hosts write in bursts. A window that has
// yet to span its stay has not shown its size, since hosts are still being added. It is promised half of the stores for the time to come.
// The records always get a sixteenth while the stores have it, since a surge makes any window look too large.
func (d Division) KeptRoom() model.KeptRoom {
	if d.InBucket || d.Capacity == 0 {
		return model.KeptRoom{Budget: d.Asked, Most: 2 * d.Asked}
	}
	window := max(d.Events, d.Projected)
	ungrown := 1 - min(d.Age.Seconds()/d.Stay.Seconds(), 1)
	budget := d.Capacity*3/4 - max(window, d.Events+int64(ungrown*float64(d.Capacity/2)))
	budget = min(cmp.Or(d.Asked, max(budget, d.Capacity/16)), d.Capacity*7/8-d.Events)
	stores := max(max(budget, d.Capacity*7/8-window)-d.Replaced, 1)
	budget = min(max(budget, 1), stores)
	// What is there twice leaves with the next purge, so it may borrow the room that the window has yet to take.
	untaken := d.Capacity*7/8 - d.Events - d.Replaced
	return model.KeptRoom{Budget: budget, Most: min(2*budget, max(stores, untaken)), Stores: stores}
}

// Capacity is how many bytes the stores hold with all their copies, or 0 if none has stated its size.
// One that is away counts too, as the smallest if its size is not known, so that a failure changes no budget.
func Capacity(view *model.View, vitals func(model.NodeID) control.Vitals) int64 {
	stays := func(n *model.Node) bool { return !n.Leaves() && !n.WrittenOff }
	size := func(n *model.Node) int64 {
		v := vitals(n.ID)
		return min(v.Room+v.Stored, v.DiskTotal)
	}
	var known []int64
	for _, n := range view.Nodes {
		if stays(&n) && size(&n) > 0 {
			known = append(known, size(&n))
		}
	}
	if len(known) == 0 {
		return 0
	}
	smallest := slices.Min(known)
	return view.Capacity(func(n *model.Node) (int64, bool) { return cmp.Or(size(n), smallest), stays(n) })
}

// StoppedForRoom reports whether the feed would go on but for full stores.
func StoppedForRoom(view *model.View) bool {
	return view.Durable(func(n *model.Node) bool { return n.Takes(model.Store) }) &&
		!view.Durable(func(n *model.Node) bool { return n.Takes(model.Store) && !n.Full })
}
