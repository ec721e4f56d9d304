package verify

import (
	"errors"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/mst"
)

var (
	// ErrSignature means that the commit was not signed with the given key. It
	// may pass with a fresh one.
	ErrSignature = errors.New("bad signature")
	// ErrFutureRev means that the rev is over MaxRevAhead ahead of the clock. The
	// signature has not been checked.
	ErrFutureRev = errors.New("rev is in the future")
	// ErrCommit means that the commit block is absent or malformed.
	ErrCommit = errors.New("bad commit block")
	// ErrMismatch means that the signed commit is not the one that was announced.
	ErrMismatch = errors.New("envelope does not match the signed commit")
	// ErrOps means that the ops are not what leads from prevData to the signed tree.
	ErrOps = errors.New("ops do not match the signed tree")
	// ErrMissingRecord means that a commit lacks a record that it adds.
	ErrMissingRecord = errors.New("a record is missing")
)

var reasons = []struct {
	err   error
	label string
}{
	{ErrSignature, "signature"},
	{ErrFutureRev, "future_rev"},
	{ErrCommit, "commit"},
	{ErrMismatch, "mismatch"},
	{ErrOps, "ops"},
	{ErrMissingRecord, "missing_record"},
	{mst.ErrMissingNode, "missing_node"},
	{mst.ErrInvalid, "tree"},
	{car.ErrHash, "block_hash"},
	{car.ErrMalformed, "car"},
	{event.ErrTooLarge, "too_large"},
	{event.ErrInvalid, "schema"},
	{event.ErrFraming, "framing"},
}

// Reason returns one of a few fixed labels for an error of this package or of
// event.Parse, and "other" for any other.
func Reason(err error) string {
	for _, reason := range reasons {
		if errors.Is(err, reason.err) {
			return reason.label
		}
	}
	return "other"
}
