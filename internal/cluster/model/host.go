package model

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
)

// HostID numbers hosts from 1, in the order in which they became known.
type HostID uint32

// Live, as a cursor, means the host's newest event rather than its oldest (0).
const Live = -1

// StreamPosition is how far a host's stream has been dealt with.
type StreamPosition struct {
	_ struct{} `cbor:",toarray"`
	// Epoch rises whenever the host loses or resets its stream. Host seqs
	// compare only within an epoch.
	Epoch  uint32
	Cursor int64  // every event up to this host seq is settled
	Digest uint64 // identifies the event at Cursor; 0 if unknown
}

// Covers reports whether other is in the same epoch, and no further.
func (p StreamPosition) Covers(other StreamPosition) bool {
	return other.Epoch == p.Epoch && other.Cursor <= p.Cursor
}

// Limits slow a host down. They never drop its events. Zero means no limit.
type Limits struct {
	EventsPerSecond float64
	Accounts        int64 // a host with more is read at ThrottledRate
}

// ThrottledRate is the events a second read from a host over its account limit.
const ThrottledRate = 10

// Host is a server of accounts.
type Host struct {
	ID    HostID
	Name  string // normalised, with no scheme
	Added time.Time
	// Node reads the host; 0 if none does. Assignment rises with each change of
	// Node, and claims made under an older one are refused.
	Node       NodeID
	Assignment uint32
	Position   StreamPosition
	// Claimed is the furthest event that was judged. One that waits holds Position
	// back, so a new reader gets all up to here a second time.
	Claimed StreamPosition
	// Compared is the newest epoch for which the host's list of repositories has
	// been compared with our heads.
	Compared uint32
	// Swept says that the list has been compared at least once.
	Swept bool
	// Crawls counts requests to crawl the host. A new one ends a wait to redial.
	Crawls   uint32
	Banned   bool // by name, or by a ban on its domain
	Limits   Limits
	Accounts int64
	Marked   int64   // accounts that await a check
	Load     uint64  // recent events, decayed
	DiskUse  DiskUse `cbor:",omitzero"`
}

// BusiestFirst orders hosts by load, and then by size.
func BusiestFirst(a, b Host) int {
	return cmp.Or(cmp.Compare(b.Load, a.Load), cmp.Compare(b.Accounts, a.Accounts))
}

// Throttled reports whether the host is over its account limit.
func (h Host) Throttled() bool { return h.Limits.Accounts > 0 && h.Accounts > h.Limits.Accounts }

// Rate is the most events a second to read from the host, or 0 for no limit.
func (h Host) Rate() float64 {
	if rate := h.Limits.EventsPerSecond; !h.Throttled() || (rate > 0 && rate < ThrottledRate) {
		return rate
	}
	return ThrottledRate
}

// HostReport is what the node that reads a host knows of it. It is not stored.
type HostReport struct {
	Host        HostID
	Connected   bool
	Since       time.Time // when Connected last changed
	LastEvent   time.Time
	Behind      bool   // its events arrive late: a backlog is draining
	Paused      bool   // a limit or a full buffer is holding it back
	Problem     string // why the last connection failed or ended
	NextDial    time.Time
	LastRefusal Refusal
	// Stored is about how many bytes its events take. With too many it is delayed while room is short.
	Stored        int64 `cbor:",omitempty"`
	OverDiskShare bool  `cbor:",omitempty"`
	// LastDoubt is the last commit that its account's identity spoke against. It waits for the directory before it is refused.
	LastDoubt Refusal
}

// Unreadable reports that the host's last frame was no event.
func (r *HostReport) Unreadable() bool {
	return r.LastRefusal.DID == "" && r.LastRefusal.At.After(r.LastEvent)
}

// Refusal tells why an event was not relayed.
type Refusal struct {
	At     time.Time
	DID    string
	Reason string
	Rev    tid.TID // set for a doubt
}
