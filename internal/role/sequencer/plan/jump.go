package plan

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// blindJump stands in for the time since a state was written when the clock cannot tell it.
const blindJump = 24 * time.Hour

// undated is earlier than any state that does not say when it was written.
var undated = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()

// SafeSeq is above every seq that can have followed from a state that had reached head
// at headAt, in Unix microseconds or 0. It allows one for each microsecond since. So do
// the jumps that were made since, and none passes the time itself, which restore jumps to.
func SafeSeq(head model.Seq, headAt int64, now time.Time) model.Seq {
	if headAt == 0 {
		headAt = undated
	}
	elapsed := now.UnixMicro() - headAt
	if elapsed <= 0 {
		return head + 1 + blindJump.Microseconds()
	}
	if head < now.UnixMicro() {
		return min(head+1+elapsed, now.UnixMicro())
	}
	return head + 1 + elapsed
}
