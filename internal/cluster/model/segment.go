package model

import (
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
)

// Segment is the events above After, up to Last, rewritten into one immutable file.
type Segment struct {
	// ID names the extent that holds the file on the stores, and its object in the archive.
	ID ExtentID
	// History is the id of the one that wrote it, and is in the object's name too. It needs Version6.
	History     uint64 `cbor:",omitempty"`
	After, Last Seq
	// FirstTime and LastTime are log times.
	FirstTime, LastTime time.Duration
	// EndMicros is just above the time of its last op.
	EndMicros int64
	// EndsAlone is set if none of its ops is a microsecond before the last. It needs Version5.
	EndsAlone bool `cbor:",omitempty"`
	// Redactions is how many redactions had been made when it was written. It holds nothing that they cover.
	Redactions uint64 `cbor:",omitempty"`
	Archived   bool   `cbor:",omitempty"` // it is in the archive, and not on the stores
	// Gone is set while the archive has lost it. It needs Version6.
	Gone Absence `cbor:",omitempty"`
	// SkipsLost is set if an operator has given up events of this very file.
	SkipsLost bool `cbor:",omitempty"`
	// GivenUp spans those events. It needs Version7.
	GivenUp SeqRange `cbor:",omitzero"`
	// FileLast is set if this is only a run of a file's events, and is the Last of the whole file.
	FileLast Seq `cbor:",omitempty"`
	// Uploads may still reach the archive. They are of this file, or of those that it has replaced. It needs Version5.
	Uploads []Upload `cbor:",omitempty"`
	// Contents is zero until the file is written.
	Contents
}

// Absence is how an archived segment has come to count as lost. It is 0 for one that does not.
type Absence uint8

const (
	// Vanished is one that a store has listed, and has later found missing.
	Vanished Absence = iota + 1
	// Forgone is one that an operator has given up.
	Forgone
)

// Name is all that names the segment's object.
func (s *Segment) Name() Segment { return Segment{ID: s.ID, History: s.History, Last: s.Last} }

// Upload is a store's task, from before it is handed out until each try has been answered, or can no longer take effect.
type Upload struct {
	File  ExtentID
	Store NodeID
	Again bool `cbor:",omitempty"` // no success accounts for every try
	// History and Erased are set once the file is retired: its own, and the count of redactions that it cannot undo. They need Version6.
	History, Erased uint64 `cbor:",omitempty"`
}

// Contents describes a segment's file.
type Contents struct {
	Size, IndexSize         uint32
	Events                  uint32
	FirstMicros, LastMicros int64
	// Lost lists the events that no store had, and that were given up. A reader that reaches them fails.
	Lost []SeqRange `cbor:",omitempty"`
	// Guide is the one to its own events. A draft's Carried says what to make. Both need Version6.
	Guide   GuideSpan `cbor:",omitzero"`
	Carried *Carried  `cbor:",omitempty"`
}

// SeqRange is the seqs above After, up to Last.
type SeqRange struct{ After, Last Seq }

// Includes reports whether the range has every seq of another.
func (r SeqRange) Includes(other SeqRange) bool {
	return r.After <= other.After && other.Last <= r.Last
}

// LostError means that no store has the next events.
type LostError struct {
	SeqRange
	GivenUp bool // by an operator, so that a segment lists them as lost
	Awaited bool // they are from before a restore, so a store that nothing names may have them
	Damaged bool // each is in an extent, and fails its checksum in every copy
	Listed  bool // the file of some is still there, and is damaged or cannot be read
}

func (e LostError) Error() string {
	return fmt.Sprintf("events after seq %d, up to %d, are lost from every store", e.After, e.Last)
}

// NoteLost adds events that follow all that were added before.
func (c *Contents) NoteLost(lost SeqRange) {
	if n := len(c.Lost); n > 0 && c.Lost[n-1].Last == lost.After {
		c.Lost[n-1].Last = lost.Last
		return
	}
	c.Lost = append(c.Lost, lost)
}

// Redaction replaces the events of some accounts, up to a seq, by notices of their takedown.
type Redaction struct {
	Number  uint64 // from 1
	At      time.Time
	Through Seq
	Host    string `cbor:",omitempty"` // if the operator named a host, whose accounts these are
	DIDs    []string
	// If it was first made in a history that was lost, Ruled is its Through there, and Revs has the last of each account there.
	Ruled Seq       `cbor:",omitempty"`
	Revs  []tid.TID `cbor:",omitempty"`
	// With Notices, which need Version7, it covers above Ruled only what the hosts have sent again, and the pieces of repositories.
	Notices []Noticed `cbor:",omitempty"`
}

// Redactions counts the redactions.
type Redactions struct {
	Made uint64
	// Erased is how many of them have left no byte in any store or in the archive.
	Erased uint64
	// Through is the last seq that any of them covers.
	Through Seq
}
