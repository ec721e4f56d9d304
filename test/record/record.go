// Package record holds what hosts sent and what clients got, and judges that against docs/promises.md.
// It imports nothing of the relay or the simulator, and does no I/O. test/regress/record makes the records.
package record

import "time"

// Time counts from the start of a run. Hosts and clients share one clock.
type Time = time.Duration

// Never is later than any time of a run.
const Never Time = 1 << 61

// The kinds of event, by their names on the JSON feeds.
const (
	Commit   = "commit"
	Sync     = "sync"
	Identity = "identity"
	Status   = "account"
)

// Record is one run.
type Record struct {
	Accounts map[string]*Account
	// Feed is all that one consumer got from the cluster's nodes, decoded, in the order of arrival.
	Feed     []Event
	Readers  []Reader
	Streams  []Stream
	Lookups  []Lookup
	Restores []Restore
	// Outages are the times at which most nodes were down, or hosts were catching up after that. A restore's begins at its backup.
	Outages []Span
	// Listed is each account's entry in listRepos at the end, or nil before that.
	Listed map[string]Event
}

// Span is a stretch of time.
type Span struct{ From, To Time }

// Restore is a return to a backup, which ended at Seq. Each one begins a new history.
type Restore struct {
	At  Time
	Seq int64
}

// Event is a frame of a host or of the relay.
type Event struct {
	At      Time
	Seq     int64
	History int // the number of restores before its connection
	Content
}

// Content is what a relay must not change.
type Content struct {
	Kind, DID       string
	CID, Rev, Root  string
	Since, PrevRoot string
	Ops             []Op
	Blocks          uint64 // a hash
	Handle, Status  string
	Active          bool
}

func (c Content) hasHead() bool { return c.Kind == Commit || c.Kind == Sync }

// Op has no CID if it deletes.
type Op struct{ Action, Path, CID string }

// Account is the truth about one.
type Account struct {
	// Writes are in the order in which they were made, which a host's stream may swap.
	Writes    []Write
	Changes   []Change
	Takedowns []Takedown
	// Sound says that neither it nor its host has any trouble.
	Sound bool
}

// Write is an event that a host made.
type Write struct {
	Event
	Due  Time // by the load's schedule
	Host int
	Era  int // the number of the account's changes before it
	Fate Fate
}

// Fate is what a host did with an event.
type Fate string

// Only the first three are the account's own.
const (
	Streamed Fate = "streamed"
	Omitted  Fate = "left off the stream"
	Earlier  Fate = "made before the run"
	Forged   Fate = "signed with a wrong key"
	Stray    Fate = "sent by a former host"
)

func (w Write) isOwn() bool { return w.Fate != Forged && w.Fate != Stray }

// Change is a move or a new key, as of when the directory showed it.
type Change struct {
	At    Time
	Moved bool
}

// Takedown has the times of the operator's two commands.
type Takedown struct{ Impose, Lift Span }

// Reader is a consumer of the whole feed, which begins at the oldest event.
type Reader struct {
	Name        string
	Connections []Connection
	// Rate is its plan's bytes a second, or 0. It holds until RateLifted.
	Rate       int64
	RateLifted Time
	// Revoked is when its key was, or 0. Every other reader must reach the feed's end.
	Revoked Time
}

// Connection is one that the relay accepted.
type Connection struct {
	URL      string
	Follower bool
	Opened   Time
	History  int
	Cursor   int64
	Frames   []Frame
	// Error is the name of the error that ended it, if one did.
	Error string
}

// Frame stands for an event's bytes.
type Frame struct {
	At   Time
	Seq  int64
	Hash uint64
	Size int
}

// Form is a way to get records as JSON.
type Form int

// The versions are Jetstream's.
const (
	Version1 Form = iota
	Version2
	Backfill
)

// Stream is what a consumer of records got, from the beginning and over any number of connections.
type Stream struct {
	Name string
	Form Form
	// Prefix is of the paths that it asked for.
	Prefix  string
	History int
	Rows    []Row
}

// Row is a message or a line. Its CID is computed from the record that it carries.
type Row struct {
	Seq            int64 // in the first version
	Kind, DID, Rev string
	Op
	Handle, Status string
	Active         bool
}

// Lookup is a request for the records whose paths have a prefix, made just after a consumer had seen an event of that account.
type Lookup struct {
	URL, Prefix string
	Seen        Event
	Answered    Time
	Records     map[string]string // CIDs by path
	// Status is the account's, if the answer gave one in place of records.
	Status string
}
