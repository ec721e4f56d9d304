package records

import (
	"crypto/sha256"
	"math"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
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
