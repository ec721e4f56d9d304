package model

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
)

// StreamLag is how long a healthy host may take to put a change on its stream,
// in order or not. The reference host polls its own log once a second.
const StreamLag = 2 * time.Second

// StreamPatience is how long a host may stall before its silence counts.
const StreamPatience = 15 * time.Second

// ReplayPatience is how long a host may take to begin a replay that is known to have an event.
const ReplayPatience = 90 * time.Second

// LagGrain is how finely a host's lag is reported and stored.
const LagGrain = 5 * time.Second

// StreamPace is what a host's events show of its clock, and of how late its stream runs.
type StreamPace struct {
	// Opened is when the present connection began. Begun says that it has brought an
	// event, and Echoes that it has asked for one that we have.
	Opened        time.Time
	Begun, Echoes bool
	// Outdated says that the host has called that connection's cursor outdated.
	Outdated bool
	// Belated says that the host long refused it beside the one before.
	Belated bool
	// Advanced is when the last new event was read, and Clock when the last commit was made, by the host's clock.
	Advanced, Clock time.Time
	// Steady is when a commit was last read that was surely no backlog.
	Steady time.Time
	// Lag is how old such commits are when they come. A slow clock adds to it.
	Lag time.Duration
}

// droppedBit marks a dropped backlog in the Digest of a Live position that was dialled before Version6.
const droppedBit = 1 << 63

// Dropped reports a host that has no cursor, and whose old events are not to be read: one that was taken down, or that
// refuses cursor 0, or whose backlog was dropped before Version6. Any other Live position is that of an import.
func (p StreamPosition) Dropped() bool {
	return p.Cursor == Live && (p.Digest&droppedBit != 0 || p.Digest == 0 && p.Epoch > 0)
}

// IsCounter reports a rev from before the protocol, which says nothing of when it was made.
func IsCounter(rev tid.TID) bool { return rev != 0 && rev.Time().Year() < 2020 }

// Unsettled, as StreamProgress.Settled, is below any cursor: an earlier epoch is not done.
const Unsettled = Live - 1

// HasSettled reports whether an epoch is sure to last. Until then a new reader could give its number to another.
func (p StreamProgress) HasSettled(epoch uint32) bool {
	return p.Epoch >= epoch && p.Settled != Unsettled
}
