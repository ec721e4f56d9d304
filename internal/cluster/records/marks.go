package records

import (
	"crypto/sha256"
	"math"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A mark stands for a record that the format cannot hold. It dies as that would, so those that are left can be counted.

// markRev is no TID.
const markRev = "mark"

// Mark makes one of a row that fits, and has no payload.
func Mark(r *jetstream.Row) { r.Rev = []byte(markRev) }

// IsMark takes a row of a file.
func IsMark(r *jetstream.Row) bool { return string(r.Rev) == markRev }

// Shorten gives a row whose path is too long one that fits, and that no other record has. It takes the payload away.
func Shorten(r *jetstream.Row) {
	sum := sha256.Sum256(slices.Concat(r.Collection, []byte("/"), r.Rkey))
	r.Collection, r.Rkey, r.Payload = r.Collection[:min(len(r.Collection), math.MaxUint8)], append([]byte("/"), sum[:]...), nil
}

// pausedRev stands for the death that hid a row, which does not reach the row's copy in a later import.
const pausedRev = "paused"

// IsPaused reports a row of PausedTopic.
func IsPaused(r *jetstream.Row) bool { return string(r.Rev) == pausedRev }

// NotePause makes a row that counts IsPaused, if it does so only for the search's Pauses.
func (s *Sieve) NotePause(r *jetstream.Row) {
	pauses := s.Deaths.Pauses
	if s.Deaths.Pauses = (model.SeqRange{}); !s.Counts(r) {
		r.Rev = []byte(pausedRev)
	}
	s.Deaths.Pauses = pauses
}
