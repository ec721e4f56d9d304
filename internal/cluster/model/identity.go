package model

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/sig"
)

// Identity is what the directory says of an account. The zero value is a tombstone, or a DID never looked up.
type Identity struct {
	_    struct{} `cbor:",toarray"`
	Host string   // normalised, like Host.Name
	Key  sig.Key
}

// Unusable is the identity of a DID that is unknown, or whose document names no usable
// host and key. No host may speak for it, but it is not deleted. Its key is of no curve.
var Unusable = Identity{Key: sig.Key{0xff}}

// IdentityLifetime is how long an identity that the change feed keeps current is used before it is looked up again.
const IdentityLifetime = 30 * 24 * time.Hour

// Exists reports whether any host may speak for the account.
func (id Identity) Exists() bool { return id.Host != "" }

// Deleted reports a tombstone, if the account has been looked up.
func (id Identity) Deleted() bool { return id == Identity{} }

// Stay is the first host of several operations on an account that name more than one, in Unix milliseconds.
type Stay struct {
	_           struct{} `cbor:",toarray"`
	Host        string
	From, Until int64
}

// Left is when those operations first named another host than the one that the account had before them, or 0.
func (s Stay) Left(before string) int64 {
	if s.Host == before {
		return s.Until
	}
	return s.From
}
