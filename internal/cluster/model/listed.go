package model

import (
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// Deleted is the status of an account that its host does not have.
var Deleted = Status{Inactive: true, Reason: "deleted"}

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
