// Package event reads and writes the frames of com.atproto.sync.subscribeRepos.
//
// Parse checks a frame's encoding, syntax and limits. It proves nothing: hashes,
// signatures and trees are the job of package verify.
package event

import (
	"errors"
	"time"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// Limits of the protocol, in bytes but for MaxOps.
const (
	MaxFrameSize      = 5_000_000
	MaxCommitBlocks   = 2_000_000
	MaxSyncBlocks     = 10_000
	MaxOps            = 200
	maxStatusSize     = 64
	maxDiagnosticSize = 1000
)

var (
	// ErrFraming means that a frame is not a CBOR header and body. The
	// connection that it came from must end.
	ErrFraming = errors.New("broken frame")
	// ErrInvalid means that a well-framed event breaks the schema. Only that
	// event is refused.
	ErrInvalid = errors.New("invalid event")
	// ErrTooLarge means that a well-framed event breaks a limit. Only that event
	// is refused.
	ErrTooLarge = errors.New("event too large")
)

// Kind is the type of a frame. The values are stored on disk and never change.
type Kind uint8

// The kinds of frame. Unknown is any op or type that this package does not know.
const (
	Unknown Kind = iota
	Commit
	Sync
	Identity
	Account
	Info
	Error
)

var kindNames = [...]string{"unknown", "commit", "sync", "identity", "account", "info", "error"}

// String returns the name of the type, without its "#".
func (k Kind) String() string {
	if int(k) >= len(kindNames) {
		k = Unknown
	}
	return kindNames[k]
}

// Event is one frame. Blocks and Ops point into the parsed frame, which must
// stay unchanged while they are in use; the strings are copies.
type Event struct {
	Kind Kind
	Seq  int64     // the sender's number; 0 if there is none
	DID  string    // "" unless its syntax is valid
	Time time.Time // zero if missing or bad

	Rev      tid.TID // #commit, #sync
	Blocks   []byte  // #commit, #sync: a CAR
	Since    tid.TID // #commit
	Commit   cid.CID // #commit
	PrevData cid.CID // #commit
	Ops      []Op    // #commit, and a #sync that stands for one
	Records  []byte  // such a #sync: a CAR of what its ops write

	Handle string // #identity; "" if missing or bad
	Active bool   // #account
	Status string // #account

	Name    string // #info: its name. Error: the error's name
	Message string // #info, Error
}

// Action is what an Op does to its path.
type Action uint8

// The actions of a commit.
const (
	Create Action = iota + 1
	Update
	Delete
)

var actionNames = [...]string{Create: "create", Update: "update", Delete: "delete"}

// String returns the action as the protocol spells it.
func (a Action) String() string { return actionNames[a] }

// Op is one change that a commit claims to make.
type Op struct {
	Action Action
	Path   []byte
	CID    cid.Link // the new record; nil for a delete
	Prev   cid.Link // the old record; nil for a create, or if the host left it out
}

// LacksPrev reports an op that cannot be undone.
func (op Op) LacksPrev() bool { return op.Prev == nil && op.Action != Create }
