package plan

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
)

const (
	// Room is short when less than one part in so many of it is free.
	shortRoom = 5
	// A host is large if it has one part in so many: of all room for a warning, and of what is free for a delay.
	largeShare = 4
)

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

func (r Room) short() bool { return r.Free < (r.Free+r.Stored)/shortRoom }

// inHostBytes converts room to the hosts' own estimates, whose sum is given. Those
// are of whole frames, which the stores compress or pass on to an archive.
func (r Room) inHostBytes(bytes, estimated int64) int64 {
	return int64(float64(bytes) * max(1, float64(estimated)/float64(max(r.Stored, 1))))
}

// HostLimit is the most that a host may have stored and still be read, or 0 for no limit.
// While room is short it is a part of what is free, so the largest hosts wait first and the smallest last.
func (r Room) HostLimit(estimated int64) int64 {
	if !r.short() {
		return 0
	}
	return max(1, r.inHostBytes(r.Free/largeShare, estimated))
}

// Worrying reports whether the operator should hear of the largest hosts.
func (r Room) Worrying(largest, estimated int64) bool {
	return largest > 0 && (r.short() || r.Free < r.Stored && largest > r.inHostBytes((r.Free+r.Stored)/largeShare, estimated))
}
