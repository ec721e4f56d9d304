package model

import (
	"hash/crc32"
	"slices"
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

// IdentityLifetime is how long an identity that the change feed keeps current is used before a lookup renews it.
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
	// Trail has each host that those operations left, and Keys the keys under which they did.
	Trail, Keys Trail
}

// Leave takes an operation that names another host than the one before it.
func (s *Stay) Leave(left Identity, from, until int64) {
	if len(s.Trail) == 0 {
		s.Host, s.From, s.Until = left.Host, from, until
	}
	s.Trail, s.Keys = s.Trail.With(left.Host), s.Keys.With(string(left.Key[:]))
}

// Trail has the hosts that an account has left, or its keys there, the latest last. They are hashes of names, since the relay may know
// no such host yet. It errs only by having a host too many, which delays a commit, and once it is full it has all.
type Trail []uint32

const fullTrail = 16

func trailMark(host string) uint32 { return crc32.ChecksumIEEE([]byte(host)) }

// With leaves t as it is.
func (t Trail) With(host string) Trail { return t.Then(Trail{trailMark(host)}) }

// Then leaves both as they are.
func (t Trail) Then(later Trail) Trail {
	t = append(slices.DeleteFunc(slices.Clone(t), func(mark uint32) bool { return slices.Contains(later, mark) }), later...)
	return t[max(0, len(t)-fullTrail):]
}

func (t Trail) Has(host string) bool {
	return len(t) >= fullTrail || slices.Contains(t, trailMark(host))
}

func (t Trail) EndsAt(host string) bool { return len(t) > 0 && t[len(t)-1] == trailMark(host) }

// Left is when those operations first named another host than the one that the account had before them, or 0.
func (s Stay) Left(before string) int64 {
	if s.Host == before {
		return s.Until
	}
	return s.From
}
