package model

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// Head is an account's newest accepted commit. The zero value is none.
type Head struct {
	_      struct{} `cbor:",toarray"`
	Rev    tid.TID
	Commit cid.CID
	Root   cid.CID
}

// SignsAgain reports the same rev and tree under another signature.
func (h Head) SignsAgain(old Head) bool {
	return h.Rev == old.Rev && h.Root == old.Root && h.Commit != old.Commit
}

// Status is whether an account's content may be passed on. The zero value is active.
type Status struct {
	_        struct{} `cbor:",toarray"`
	Inactive bool
	Reason   string // deactivated, takendown, ...; an open set
}

// ReplayWindow is the oldest that a host's stream is taken to reach back.
const ReplayWindow = 72 * time.Hour

// SettlingIn is how long after a move the new host may know the account as
// inactive, or not at all, before consumers are told so.
const SettlingIn = time.Hour

// MaxParked is the most commits of one account that wait for the ones before them.
const MaxParked = 16_384

// Account is the sequencer's record of a DID.
type Account struct {
	DID      string
	Identity Identity
	Resolved time.Time // when the directory last stated Identity
	Untraced bool      `cbor:",omitempty"` // Identity serves no event until a lookup has brought its Past
	Head     Head
	Silence  Silence `cbor:",omitzero"`
	Relayed  Relayed
	Listed   Listed `cbor:",omitzero"`
	// HostStatus is what the host last said, and StatusSeq is the seq of the
	// last #account that was relayed.
	HostStatus Status
	StatusSeq  Seq
	TakenDown  bool
	WithHost   bool `cbor:",omitempty"` // it was taken down with its whole host
	// DownWith names those hosts. It is empty for a takedown from before Version5, until the leader has mended it.
	DownWith []string `cbor:",omitempty"`
	// Held is set while the account is beyond its host's limit.
	Held bool `cbor:",omitempty"`
	// StatusUnknown is set from its host's restore, or the end of its hold, until the host has spoken. Consumers then keep the status that they were Told.
	StatusUnknown bool   `cbor:",omitempty"`
	Told          Status `cbor:",omitzero"`
	Hint          Hint   `cbor:",omitzero"`
	// Shown is the highest rev that the host has shown, if that is neither relayed nor parked. ShownAt is a time by which its list had that, if it did.
	Shown   tid.TID   `cbor:",omitempty"`
	ShownAt time.Time `cbor:",omitzero"`
	// Rewound is set while the host's head is older than ours.
	Rewound bool
	// Stalled is since when its stream has failed to bring the head that the host names.
	Stalled time.Time `cbor:",omitzero"`
	// Refused is set while its host's last commit is one that was refused, of RefusedRev.
	Refused    bool    `cbor:",omitempty"`
	RefusedRev tid.TID `cbor:",omitempty"`
	// OwesSync and OwesIdentity are set while consumers are yet to get such an event.
	OwesSync, OwesIdentity bool `cbor:",omitempty"`
	// Rereading is set while its host is to bring again the parked commits that were lost.
	Rereading bool `cbor:",omitempty"`
	// Returned is set while its commits above Vouched may be from when it was at another host. Back is when it came, or when that was heard of.
	Returned bool    `cbor:",omitempty"`
	Vouched  tid.TID `cbor:",omitempty"`
	Back     tid.TID `cbor:",omitempty"`
	// Unrecorded is set with Returned if nothing shows a move, and only the lack of a record allows one.
	Unrecorded bool `cbor:",omitempty"`
	// Unplaced is set while a gap lies between some of those commits and the head that its host has named.
	Unplaced bool `cbor:",omitempty"`
	// Moved is set if it has had another host, and Settling is when, until the new one has shown it as active.
	Moved    bool      `cbor:",omitempty"`
	Settling time.Time `cbor:",omitzero"`
	// Undated is set with Settling and a withheld status, if that is only when the move was heard of.
	Undated bool `cbor:",omitempty"`
	// Miscounted is set if it was gone before Version3, and its host's count still has it.
	Miscounted bool `cbor:",omitempty"`
	// Mark is nonzero while the account awaits a check, and changes with each
	// new cause for one.
	Mark uint64
	// Parked counts the valid commits that wait for the ones before them.
	// ParkedRev is the highest rev among them.
	Parked    uint32
	ParkedRev tid.TID
	// Trouble is the last cause of a mark, for operators. It outlives the mark.
	Trouble   string
	TroubleAt time.Time
}

// Hint is a status that something other than the host's word speaks for: its list, a new commit, a move, or an #account that may be old.
// If it is Firm, it counts where the host gives no status of its own. The zero value is none.
type Hint struct {
	Status Status
	Listed int64 // the Unix time at which a list first showed it, if one did
	Firm   bool
}

// Withheld reports an inactive status that the host's stream has brought, and that waits for the host to confirm it.
func (h Hint) Withheld() bool { return h.Status.Inactive && h.Listed == 0 && !h.Firm }

// ListStands is how long a host's list, which may be cached, must show a status before that counts.
const ListStands = time.Minute

// Relayed is how far an account's commits have been taken from a host's stream. It only moves forward.
type Relayed struct {
	_     struct{} `cbor:",toarray"`
	Host  HostID
	Epoch uint32
	Seq   int64   // the host's, of the last commit
	Rev   tid.TID // of the head
}

// Includes reports whether a commit is old by its place and by its rev, so that claiming it would change nothing.
// An old rev alone may be a rewind, and an old place alone may be a seq that the host has used twice.
func (r Relayed) Includes(host HostID, epoch uint32, seq int64, rev tid.TID) bool {
	return host == r.Host && epoch == r.Epoch && seq <= r.Seq && rev <= r.Rev
}

// Status is the account's status at this relay.
func (a *Account) Status() Status {
	switch {
	case a.TakenDown:
		return Removed
	case a.Identity.Deleted():
		return Status{Inactive: true, Reason: "deleted"}
	case a.Held:
		return Throttled
	case a.HostStatus.Inactive:
	case a.StatusUnknown:
		return a.Told
	case a.Listed.Status.Inactive && a.StatusSeq == 0:
		return a.Listed.Status
	case a.Rewound || !a.Stalled.IsZero():
		return Desynchronized
	}
	return a.HostStatus
}

// TakenDownWith returns the hosts whose takedown keeps the account down.
func (a *Account) TakenDownWith() []string {
	if a.WithHost && len(a.DownWith) == 0 {
		return []string{a.Identity.Host}
	}
	return a.DownWith
}

// Finding is the outcome of checking a marked account against its host. It
// applies only if what it was based on still holds.
type Finding struct {
	Kind  FindingKind
	Basis Basis
	// Status is set for StatusDiffers.
	Status Status
	// Head and Frame are set for Resynced: the verified head, and a payload
	// that holds its #sync. With no Frame, parked commits alone go out, up to Head.Rev.
	Head  Head
	Frame Payload
	// Stands is set for Named if the host has kept to that head, so that it has none of the commits above it.
	Stands bool `cbor:",omitempty"`
	// Search is set at Version7 alone, if the account is Unplaced.
	Search *Search `cbor:",omitempty"`
}

// Basis is the account as it was read before the host was asked.
type Basis struct {
	DID       string
	Identity  Identity
	Head      Head
	StatusSeq Seq
	Mark      uint64
	Parked    uint32
	ParkedRev tid.TID
}

// Basis is what a finding needs of the account.
func (a Account) Basis() Basis {
	return Basis{DID: a.DID, Identity: a.Identity, Head: a.Head, StatusSeq: a.StatusSeq, Mark: a.Mark, Parked: a.Parked, ParkedRev: a.ParkedRev}
}

// FindingKind says what a check found.
type FindingKind uint8

const (
	// InStep: we have everything that the host has, or both agree that the
	// account is inactive. It clears Basis.Mark, unless a later mark or an
	// #account has come since.
	InStep FindingKind = iota + 1
	// StatusDiffers: the host's stream never told us its present status. The
	// relay announces it, unless an #account was relayed since Basis. The mark stays.
	StatusDiffers
	// HostRewound: the host's rev is not above ours, and its commit differs. It
	// sets Account.Rewound, tells consumers, and clears the mark; the next commit marks it again.
	HostRewound
	// Resynced: the repository was fetched and verified. The parked commits go
	// out, each run of them starting with a #sync, or else a #sync of that head.
	Resynced
	_ // used up to Version5
	// Named: the host of an account that has Returned is at Head.Rev. The parked commits that lead there go out. The mark stays unless that leaves it InStep.
	Named
	// Stalled: the host is at Head.Rev, and its stream neither brings that nor shows it lost. Consumers are told. The mark stays.
	Stalled
)

var (
	// Deleted is the status of an account that its host or the directory has said is deleted. Consumers purge it.
	Deleted = Status{Inactive: true, Reason: "deleted"}
	// Absent is that of an account that its host does not have. The host may be on the wrong disk, so it gives no reason.
	Absent = Status{Inactive: true}
	// Removed is that of an account which is taken down.
	Removed = Status{Inactive: true, Reason: "takendown"}
	// Desynchronized is that of an active account that consumers cannot be brought in step with for now.
	Desynchronized = Status{Reason: "desynchronized"}
	// Throttled is that of an account that is held over its host's limit.
	Throttled = Status{Inactive: true, Reason: "throttled"}
)

// Gone reports whether the account's repository may no longer exist.
func (s Status) Gone() bool { return s == Deleted || s == Absent }

// Plain drops the reason "active", which some hosts give and which says nothing.
func (s Status) Plain() Status {
	if s.Reason == "active" {
		s.Reason = ""
	}
	return s
}

// AddsNothingTo reports whether a host's status is ours, or ours without its reason.
func (s Status) AddsNothingTo(ours Status) bool {
	return s.Plain() == ours.Plain() || ours.Inactive && s.Plain() == Absent
}

// Listed is a host's word on an account that has no head here. It is shown in the
// sync API. The zero value is none.
type Listed struct {
	_      struct{} `cbor:",toarray"`
	Rev    tid.TID
	Commit cid.CID
	Status Status
}

// Latest returns the account's head, or else the one that its host lists. The rev is 0 if there is neither.
func (a *Account) Latest() (tid.TID, cid.CID) {
	if a.Head.Rev == 0 {
		return a.Listed.Rev, a.Listed.Commit
	}
	return a.Head.Rev, a.Head.Commit
}

// IsKnown is false if the relay has only an identity. That is the directory's word, and the host may have deleted the account long ago.
func (a *Account) IsKnown() bool {
	rev, _ := a.Latest()
	return rev != 0 || a.StatusSeq != 0 || a.TakenDown || a.Held
}
