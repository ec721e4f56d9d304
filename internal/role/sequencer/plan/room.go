package plan

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Room is short when less than one part in so many of it is free.
const shortRoom = 5

// Room is the space for events on all stores together, in bytes of one copy.
type Room struct{ Free, Stored int64 }

// MeasureRoom adds up the stores that take writes and have stated their size. A write needs so many
// synced copies, in so many zones, so room that fewer than that have is of no use.
func MeasureRoom(view *model.View, vitals func(model.NodeID) control.Vitals) (room Room) {
	var stores int64
	free := view.Pool(func(n *model.Node) (int64, bool) {
		v := vitals(n.ID)
		if !n.Takes(model.Store) || v.DiskTotal == 0 {
			return 0, false
		}
		stores, room.Stored = stores+1, room.Stored+v.Stored
		return v.Room, true
	})
	if stores == 0 {
		return room
	}
	slices.Sort(free)
	usable := free[max(len(free)-view.Need().Stores, 0)]
	for _, bytes := range free {
		room.Free += min(bytes, usable)
	}
	copies := min(stores, model.Copies)
	return Room{room.Free / copies, room.Stored / copies}
}

// Worrying reports whether the operator should hear of the hosts that write the most, given the highest charge.
func (r Room) Worrying(share model.DiskShare, largest int64) bool {
	return largest > share.Limit()/2 || largest > 0 && r.Short()
}

// Short reports whether little of the room is free.
func (r Room) Short() bool { return r.Free < (r.Free+r.Stored)/shortRoom }

// slack is what a store can take before its last quarter.
func slack(v control.Vitals) int64 { return v.Room - (v.Room+v.Stored)/4 }
