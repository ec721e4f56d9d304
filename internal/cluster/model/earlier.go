package model

import (
	"math"
	"slices"

	"driftwood.example/driftwood/internal/atproto/tid"
)

// Search says which commits a host's repository bears out, of those that were parked by the time of a question.
// Only the rules of Version7 take one.
type Search struct {
	Question uint64
	Found    []tid.TID `cbor:",omitempty"`
}

// FruitlessSearch has those rules drop the commits to which no head leads back, as today's do.
func FruitlessSearch() *Search { return &Search{Question: math.MaxUint64} }

// BearsOut is false for a nil Search.
func (s *Search) BearsOut(rev tid.TID) bool { return s != nil && slices.Contains(s.Found, rev) }
