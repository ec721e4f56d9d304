package plan

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// seqEpoch is the start of 2026, in Unix microseconds.
	seqEpoch = 1_767_225_600_000_000
	// seqStride divides seqEpoch, so that a seq which an earlier release put at the Unix time stays there.
	seqStride = seqEpoch / 16
)

// SafeSeq is above every seq that can have followed from a state at head. It is the
// microseconds since seqEpoch, which rise faster than any feed, and are the same for
// every copy of the state. A head that is above them adds as many strides as it needs.
func SafeSeq(head model.Seq, now time.Time) model.Seq {
	next := now.UnixMicro() - seqEpoch
	if next <= head {
		next += ((head-next)/seqStride + 1) * seqStride
	}
	return next
}
