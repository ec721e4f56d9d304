package plan

import (
	"cmp"
	"math"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	// seqEpoch is the start of 2026, in Unix microseconds.
	seqEpoch = 1_767_225_600_000_000
	// seqStride divides seqEpoch, so that a seq which an earlier release put at the Unix time stays there.
	seqStride = seqEpoch / 16
)

// Resume returns the command with which a term begins, or nil if the seq goes on as it is.
//
// Unless the log is vouched for, the seq jumps above all that can have followed from this state: to the
// microseconds since seqEpoch, which rise faster than any feed, plus some strides. A head or a first seq
// above that adds strides, and nothing takes one away, so every later copy of the state jumps higher on a later day.
func Resume(s *state.Summary, first model.Seq, vouched bool, now time.Time) *state.Command {
	next, strides := s.Bounds.Head+1, stridesOf(s, now)
	if vouched && first <= next {
		return nil
	}
	next = max(next, first)
	strides = max(strides, stridesAbove(next-1, now.UnixMicro()))
	if !vouched {
		next = max(next, clockSeq(now.UnixMicro())+strides*seqStride)
	}
	command := &state.Command{FirstSeq: next}
	if s.View.Reached(model.Version5) {
		command.Strides = &strides
	}
	return command
}

// Behind reports whether a jump at a time would need another stride, which earlier copies of the state would lack.
func Behind(s *state.Summary, now time.Time) bool {
	return stridesAbove(s.Bounds.Head, now.UnixMicro()) > stridesOf(s, now)
}

// PatienceForTheTime is how long a leader whose time is not proved waits for the outside, before it jumps. A clock that goes on
// where the log left off is right. After a power cut one often is not, and the network is not far behind. A hurried leader does not wait on that account.
func PatienceForTheTime(s *state.Summary, now time.Time, discredited, hurried bool) time.Duration {
	logged := max(s.NextMicros, s.Clocks.Micros)
	for _, j := range s.Bounds.Jumps {
		logged = max(logged, j.UntilMicros)
	}
	switch far := !near(now, logged); {
	case Behind(s, now), far && discredited:
		return math.MaxInt64
	case far && logged != 0 && !hurried:
		return time.Minute
	}
	return 0
}

func near(t time.Time, unixMicros int64) bool {
	return t.Sub(time.UnixMicro(unixMicros)).Abs() <= 2*model.MaxSkew
}

func clockSeq(unixMicros int64) model.Seq { return max(0, unixMicros-seqEpoch) }

// stridesAbove is how many strides take the clock's seq above another.
func stridesAbove(seq model.Seq, unixMicros int64) int64 {
	if seq == 0 {
		return 0
	}
	return max(0, seq-clockSeq(unixMicros)+seqStride) / seqStride
}

// stridesOf works the number out for a state that does not record it, from each seq whose time is known.
func stridesOf(s *state.Summary, now time.Time) (strides int64) {
	if s.Strides != nil {
		return *s.Strides
	}
	logged := s.NextMicros
	for _, j := range s.Bounds.Jumps {
		if logged = max(logged, j.UntilMicros); j.UntilMicros != 0 {
			strides = max(strides, stridesAbove(j.Next-1, max(j.FromMicros, j.UntilMicros)))
		}
	}
	return max(strides, stridesAbove(s.Bounds.Head, cmp.Or(logged, now.UnixMicro())))
}
