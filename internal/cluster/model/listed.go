package model

import (
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
)

var (
	// Deleted is the status of an account that its host or the directory has said is deleted. Consumers purge it.
	Deleted = Status{Inactive: true, Reason: "deleted"}
	// Absent is that of an account that its host does not have. The host may be on the wrong disk, so it gives no reason.
	Absent = Status{Inactive: true}
)

// Gone reports whether the account's repository may no longer exist.
func (s Status) Gone() bool { return s == Deleted || s == Absent }

// Listed is a host's word on an account that has no head here. It is shown in the
// sync API, and no rule of the feed reads it. The zero value is none.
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
