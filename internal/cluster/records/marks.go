package records

import (
	"bytes"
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

// pausedMark before a rev stands for the death that hid the row, which a purge removes, and which does not reach the row's copy in a later import.
var pausedMark = []byte("~")

// IsPaused reports a row of PausedTopic.
func IsPaused(r *jetstream.Row) bool { return bytes.HasPrefix(r.Rev, pausedMark) }

// Pause makes a row IsPaused, and reports whether that has changed it.
func Pause(r *jetstream.Row) (changed bool) {
	if changed = !IsPaused(r); changed {
		r.Rev = slices.Concat(pausedMark, r.Rev)
	}
	return changed
}

// Unpause undoes Pause.
func Unpause(r *jetstream.Row) { r.Rev = bytes.TrimPrefix(r.Rev, pausedMark) }

// Rev is that of a row, even one that is paused or spare.
func Rev(r *jetstream.Row) []byte {
	return bytes.TrimPrefix(bytes.TrimPrefix(r.Rev, pausedMark), spareMark)
}

// Hides reports whether a row that counts does so only for the search's Pauses.
func (s *Sieve) Hides(r *jetstream.Row) bool {
	if s.Deaths == nil || s.Deaths.Pauses.Last == 0 {
		return false
	}
	pauses := s.Deaths.Pauses
	s.Deaths.Pauses = model.SeqRange{}
	defer func() { s.Deaths.Pauses = pauses }()
	return !s.Counts(r)
}
