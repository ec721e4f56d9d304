package control

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// LeastTimeCursor divides the records feed's cursors into seqs and times.
const LeastTimeCursor = 1e15

// EmptyLogTime stands for the NextMicros of a log with no event. It is before any, and is still a time for a client that goes back from it.
const EmptyLogTime = 1.1e15

// AdmitsTime reports whether a time lies in a jump whose cursors an operator has admitted.
func (b *Bounds) AdmitsTime(micros int64) bool {
	for _, j := range b.Jumps {
		if j.Next <= b.Admitted && micros > j.FromMicros && micros < j.UntilMicros {
			return true
		}
	}
	return false
}

// GoesBackAfter reports whether the relay has gone back to a backup since a time, as far as the window shows.
func (b *Bounds) GoesBackAfter(micros int64) bool {
	return slices.ContainsFunc(b.Jumps, func(j model.Jump) bool { return j.Back && micros < j.UntilMicros })
}

// Undoing reports whether the relay has gone back past a time, so that a consumer with that cursor may have
// events which this log lacks. Onward is the time from which it misses none of this log's.
func (b *Bounds) Undoing(micros int64) (onward int64, undone bool) {
	for _, j := range b.Jumps {
		back := j.Back || j.After == b.Restored && j.After > 0 // which is all that a restore recorded before Version7
		onward = max(j.FromMicros, EmptyLogTime)
		if back && micros > onward && micros < j.UntilMicros {
			return onward, true
		}
	}
	return 0, false
}
