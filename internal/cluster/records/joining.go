package records

import (
	"bytes"
	"cmp"
	"math"

	"driftwood.example/driftwood/internal/atproto/jetstream"
)

// An account has joined a collection at its first create since it last had no record there. That record may be long
// dead, so deaths also say when a collection became empty, and a purge leaves a stub where such a create was.

// IsStub reports whether a row of a collection is no record, but stands where one was created. Its Micros is 0,
// or the seq of a sync whose entry had neither ended nor come to the collection by the time of the purge.
func IsStub(r *jetstream.Row) bool {
	return r.Kind == jetstream.CreateRow && (len(r.Rkey) == 0 || IsSpare(r))
}

// Stub returns one for a create, dead or not, unless its account has since left the collection.
// Once it fails for a row it always does, so an account's place never moves ahead of a cursor.
func (s *Sieve) Stub(r *jetstream.Row) (stub jetstream.Row, stayed bool) {
	if r.Kind != jetstream.CreateRow || IsMark(r) || IsPaused(r) || !s.inScope(r) {
		return stub, false
	}
	stub = jetstream.Row{Seq: r.Seq, Kind: r.Kind, DID: r.DID, Collection: r.Collection}
	if IsStub(r) {
		stub.Micros = r.Micros
	}
	stayed = s.Deaths == nil || s.Deaths.stayed(&stub, max(r.Seq, s.scope.Since))
	return stub, stayed
}

// stayed also brings the stub's Micros up to date.
func (s *DeathSearch) stayed(stub *jetstream.Row, after int64) bool {
	if !s.open(stub.DID) {
		return true
	}
	collection := s.deaths.path(s.account, stub)
	if min(s.next(s.account, withdrawn, after), s.next(collection, withdrawn, after)) < math.MaxInt64 {
		return false
	}
	for sync := cmp.Or(stub.Micros, s.next(s.account, replaced, after)); sync < math.MaxInt64; {
		next := s.next(s.account, replaced, sync)
		stub.Micros = sync
		if s.next(collection, brought, sync) < next {
			stub.Micros = 0
		} else if s.next(s.account, completed, sync) < next {
			return false
		}
		sync = next
	}
	return true
}

// Joiners are the accounts and collections that have a create or a stub among a file's rows so far. They need no further stub.
type Joiners struct {
	met             map[[2]string]bool
	did, collection []byte // of the last
}

// Add reports whether the row is the first.
func (j *Joiners) Add(r *jetstream.Row) (first bool) {
	if r.Kind != jetstream.CreateRow || IsMark(r) || IsPaused(r) || bytes.Equal(r.DID, j.did) && bytes.Equal(r.Collection, j.collection) {
		return false
	}
	if j.met == nil {
		j.met = map[[2]string]bool{}
	}
	before := len(j.met)
	j.did, j.collection, j.met[[2]string{string(r.DID), string(r.Collection)}] = r.DID, r.Collection, true
	return len(j.met) > before
}
