package model

import (
	"cmp"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// Session is one incarnation of a node's ingest. It ends when the node begins
// another, or is declared down.
type Session uint64

// Batch asks for seqs for the events of one durable payload.
//
// A session's batches are numbered from 1 and apply strictly in that order. A
// batch also seals the session's extents below Location.Extent. One with no
// events has a Location of length 0, and only moves cursors and seals.
type Batch struct {
	Node     NodeID
	Session  Session
	Number   uint64
	Location Location
	// Claims stand in the order of the payload's events. A ClaimRefusal has no
	// event in the payload; every other claim has exactly one.
	Claims   Claims
	Progress []HostProgress
	// SetAside records the events that Progress passes without a claim. It needs Version6.
	SetAside []AsideChange `cbor:",omitempty"`
	// Unreceipted is the first batch whose receipt SetAside takes no account of. It is set with that, from Version7 on.
	Unreceipted uint64 `cbor:",omitempty"`
	// Age is how long before it was sent its newest event reached the relay. The leader takes it out.
	Age time.Duration `cbor:",omitempty"`
	// Span is how much older its oldest event is. The leader takes it out.
	Span time.Duration `cbor:",omitempty"`
	// Watermark is the last that ingest had heard of before it read any of the events. The leader takes it out.
	Watermark int64 `cbor:",omitempty"`
	// Steady promises a batch for the next beat. The leader takes it out.
	Steady bool `cbor:",omitempty"`
	// Disputed lists claims that must not be sequenced yet, since only the directory could say whose they are.
	Disputed []int `cbor:",omitempty"`
	// Early lists the claims of events that their host sent well before the directory named it. It needs Version6.
	Early []int `cbor:",omitempty"`
	// Repeated lists the statuses that their host sent after events with higher seqs. It needs Version7.
	Repeated []int `cbor:",omitempty"`
	// Mislaid lists the refusals of commits that may be valid, and that ingest will not read again. It needs Version7.
	Mislaid []int `cbor:",omitempty"`
	// Former lists the refusals of commits whose host the account's audit log names. The leader sets it, from Version6 on.
	Former []int `cbor:",omitempty"`
	// Incomplete lists the claims of commits that lack a record, which their host did not give. It needs Version7.
	Incomplete []int `cbor:",omitempty"`
	// Ops counts the ops of each claim's event. It is empty in Version1.
	Ops []byte `cbor:",omitempty"`
	// Piece is set, from Version6 on, if the payload is one piece of a repository entry. There are then no claims.
	Piece Piece `cbor:",omitzero"`
	// Sizes has the KiB of each claim's event, rounded up. It needs Version6.
	Sizes []uint16 `cbor:",omitempty"`
	// Charges has the hosts whose use of the disk has grown much, this batch included. It needs Version8.
	Charges []HostCharge `cbor:",omitempty"`
	// Shelved describes the events that follow those of the claims in the payload. It needs Version9.
	Shelved []Shelved `cbor:",omitempty"`
}

// HostCharge is a host's DiskUse by its reader's estimate. It is committed with the cursor, so that no later reader
// goes on from there with the host's share unspent.
type HostCharge struct {
	_             struct{} `cbor:",toarray"`
	Host          HostID
	Assignment    uint32
	Bytes, Recent int64
}

// HostProgress moves a host's cursor, after the claims of the same batch.
type HostProgress struct {
	_          struct{} `cbor:",toarray"`
	Host       HostID
	Assignment uint32
	Position   StreamPosition
}

// ClaimKind is the kind of event that a claim describes.
type ClaimKind uint8

const (
	ClaimCommit ClaimKind = iota + 1
	ClaimSync
	ClaimIdentity
	ClaimAccount
	// ClaimRefusal reports an event that ingest refused, for Reason. If it came
	// from the account's current host, the account is marked.
	ClaimRefusal
)

// Claim is what the sequencer needs to know of an event that has passed every
// check that needs no history.
type Claim struct {
	_          struct{} `cbor:",toarray"`
	Kind       ClaimKind
	DID        string
	Host       HostID
	Assignment uint32
	Epoch      uint32
	HostSeq    int64

	// For ClaimCommit and ClaimSync; Since and PrevData for ClaimCommit alone. A refusal has the rev that its event gave,
	// and if it stands for several, the last one's in Since.
	Key      sig.Key // the key that verified it, or that a mislaid one has failed with
	Head     Head
	Since    tid.TID
	PrevData cid.CID

	// For ClaimIdentity and ClaimAccount: the event's own time in Unix
	// microseconds, or 0. It tells a replay from news across epochs.
	// A refusal has it only for an activation that is in its place among the account's commits.
	// A commit has it if its rev is a counter, or is dated over a second earlier.
	Time int64
	// For ClaimAccount.
	Status Status
	// For ClaimRefusal.
	Reason string
}

// Activated is the Time of an #account that calls the account active, refused or not, and otherwise 0.
func (c *Claim) Activated() int64 {
	if c.Kind == ClaimRefusal || c.Kind == ClaimAccount && !c.Status.Inactive {
		return c.Time
	}
	return 0
}

// Refuses reports whether a refusal may stand for the commit with a rev.
func (c *Claim) Refuses(rev tid.TID) bool {
	return c.Head.Rev <= rev && rev <= max(c.Head.Rev, c.Since)
}

// Receipt confirms that a batch is committed.
type Receipt struct {
	Number uint64
	// Refused lists the claims that were neither sequenced, parked nor replays.
	// The receipt for a repeated batch has only those that are set aside.
	Refused []RefusedClaim
	// Fenced is how long the batch waited for the directory's feed and for its beat, which says nothing of the relay's load.
	Fenced time.Duration `cbor:",omitempty"`
	// FirstBeat is how long ago the leader's was.
	FirstBeat time.Duration `cbor:",omitempty"`
	// Beat is the time between its beats.
	Beat time.Duration `cbor:",omitempty"`
	// Debtor is how a piece's account stands. It is also in the receipt for a repeated batch.
	Debtor *Debtor `cbor:",omitempty"`
}

// RefusedClaim names a claim by its index in the batch.
type RefusedClaim struct {
	Index   int
	Verdict Verdict
	// Key is the account's, for WrongKey. It needs Version7.
	Key sig.Key `cbor:",omitzero"`
	// Shelved says that its frame is kept, in case the directory changes back. It needs Version9.
	Shelved bool `cbor:",omitempty"`
}

// Verdict is the sequencer's decision on a claim. Its text is a metric label.
type Verdict string

const (
	Sequenced Verdict = "sequenced"
	Replayed  Verdict = "replay"
	Parked    Verdict = "parked"
	// WrongHost and WrongKey also mean that the identity which ingest used is stale.
	WrongHost       Verdict = "wrong_host"
	WrongKey        Verdict = "wrong_key"
	StaleAssignment Verdict = "stale_assignment"
	TakenDown       Verdict = "taken_down"
	OverLimit       Verdict = "over_account_limit"
	// Noted is the verdict on a ClaimRefusal.
	Noted Verdict = "noted"
)

// WrongHostReason is that of an event from a host that the directory does not name.
const WrongHostReason = "the directory names another host for the account"

// Reason words a refusal for an operator.
func (v Verdict) Reason() string {
	return cmp.Or(map[Verdict]string{
		WrongHost:       WrongHostReason,
		WrongKey:        "it is not signed with the key that the directory names",
		StaleAssignment: "its host had just been given to another node",
		TakenDown:       "the account is taken down",
		OverLimit:       "the account is held, since its host has its limit of accounts",
	}[v], strings.ReplaceAll(string(v), "_", " "))
}

// IsForeign reports an event of another host's account, which says nothing of the sender's own.
func (r Refusal) IsForeign() bool { return r.Reason == WrongHostReason }
