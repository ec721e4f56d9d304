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

// MeasureRoom adds up the stores that take writes. A write needs so many synced
// copies, so room that fewer stores than that have is of no use.
func MeasureRoom(stores []control.Vitals, syncCopies int) (room Room) {
	if len(stores) == 0 {
		return room
	}
	var free []int64
	for _, store := range stores {
		free = append(free, store.Room)
		room.Stored += store.Stored
	}
	slices.Sort(free)
	usable := free[max(len(free)-max(syncCopies, 1), 0)]
	for _, bytes := range free {
		room.Free += min(bytes, usable)
	}
	copies := int64(min(len(stores), 3))
	return Room{room.Free / copies, room.Stored / copies}
}

// Worrying reports whether the operator should hear of the hosts that write the most, given the highest charge.
func (r Room) Worrying(share model.DiskShare, largest int64) bool {
	return largest > share.Limit()/2 || largest > 0 && r.Short()
}

// Short reports whether little of the room is free.
func (r Room) Short() bool { return r.Free < (r.Free+r.Stored)/shortRoom }
