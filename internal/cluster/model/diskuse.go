package model

import (
	"math"
	"time"
)

// DiskUse estimates, for one moment, the bytes of a host's events: all that are kept, and the recent ones among them.
type DiskUse struct {
	Bytes  int64
	Recent int64 `cbor:",omitempty"`
	At     time.Time
}

// Lifetimes says how long a byte is kept, and how long it counts as recent.
type Lifetimes struct{ Kept, Recent time.Duration }

// Later is the estimate at a later moment. It decays smoothly, so that it needs no
// history, and is exact for a host that writes at a steady rate.
func (u DiskUse) Later(now time.Time, lifetimes Lifetimes) DiskUse {
	age := now.Sub(u.At)
	return DiskUse{Bytes: decay(u.Bytes, age, lifetimes.Kept), Recent: decay(u.Recent, age, lifetimes.Recent), At: now}
}

// Charge is what counts against the host's share: its recent bytes, and as many again as it writes in
// that time on average. So a flood that lasts is kept below the hosts that have always been as fast.
func (u DiskUse) Charge(lifetimes Lifetimes) int64 {
	if lifetimes.Kept <= 0 {
		return u.Recent
	}
	return u.Recent + int64(float64(u.Bytes)*min(float64(lifetimes.Recent)/float64(lifetimes.Kept), 1))
}

func decay(bytes int64, age, lifetime time.Duration) int64 {
	if age <= 0 || lifetime <= 0 {
		return bytes
	}
	return int64(math.Round(float64(bytes) * math.Exp(-float64(age)/float64(lifetime))))
}

// DiffersMuch reports whether a change between two estimates is worth passing on.
func DiffersMuch(a, b int64) bool { return max(a, b)-min(a, b) > max(a/16, 256<<10) }

// Outgrows reports whether an estimate is worth recording in the place of another, for the same moment.
func (u DiskUse) Outgrows(recorded DiskUse) bool {
	grew := func(from, to int64) bool { return to > from && DiffersMuch(from, to) }
	return grew(recorded.Bytes, u.Bytes) || grew(recorded.Recent, u.Recent)
}

// DiskShare is how much of the stores' room each host may take. It always applies, so that
// a flood is stopped where it is read, with no word from the leader.
type DiskShare struct {
	// Free is the room for one copy of new events. It is 0 only if it is not known.
	Free int64
	// Recent is how long a host's bytes count against its share.
	Recent  time.Duration
	Promise RoomPromise `cbor:",omitzero"`
}

// RoomPromise is so many Bytes of the free room, which a host that keeps more than Large must leave to the others.
type RoomPromise struct{ Large, Bytes int64 }

// NewDiskShare takes the free room, and how long events stay on the stores. A burst may take a fifth of
// the room, and a steady host four times what it leaves free.
func NewDiskShare(free int64, stay time.Duration) DiskShare {
	return DiskShare{Free: max(free, 1), Recent: max(stay/32, time.Second)}
}

// LimitFor is the highest charge that a host may have and still be read.
func (s DiskShare) LimitFor(use DiskUse) int64 {
	if s.Free > 0 && use.Bytes > s.Promise.Large {
		s.Free = max(s.Free-s.Promise.Bytes, 1)
	}
	return s.Limit()
}

// Limit is that of a host that is not large.
func (s DiskShare) Limit() int64 {
	if s.Free == 0 {
		return math.MaxInt64
	}
	return s.Free / 4
}
