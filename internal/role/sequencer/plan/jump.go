package plan

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// seqStride divides model.SeqEpoch, so that a seq which an earlier release put at the Unix time stays there.
const seqStride = model.SeqEpoch / 16

// Resume returns the command with which a term begins, or nil if the seq goes on as it is.
//
// Unless the log is vouched for, the seq jumps above all that can have followed from this state: to model.SeqAt a proved
// time, plus the strides that the state has. Earlier releases added those for a seq that was ahead of the time. Earlier
// copies of the state lack a new one, and would jump lower, so the caller waits until Due unless an operator says otherwise.
func Resume(s *state.Summary, first model.Seq, vouched bool, now time.Time) *state.Command {
	next, strides := s.Bounds.Head+1, stridesOf(s, now)
	if vouched && first <= next {
		return nil
	}
	next = max(next, first)
	strides = max(strides, stridesAbove(next-1, now.UnixMicro()))
	if !vouched {
		next = max(next, model.SeqAt(now)+strides*seqStride)
	}
	return &state.Command{FirstSeq: next, Strides: &strides}
}

// Due is the time from which a jump to at least a seq needs no new stride. If that is yet to come, a history ran ahead of
// the time, and its lost events lie just above the seq. So the jump waits an eighth longer, for more seqs than a feed uses.
func Due(s *state.Summary, least model.Seq, now time.Time) time.Time {
	passed := time.UnixMicro(model.SeqEpoch + max(least, s.Bounds.Head+1) - stridesOf(s, now)*seqStride)
	return passed.Add(max(0, passed.Sub(now)/8))
}

// stridesAbove is how many strides take the clock's seq above another.
func stridesAbove(seq model.Seq, unixMicros int64) int64 {
	if seq == 0 {
		return 0
	}
	return max(0, seq-model.SeqAt(time.UnixMicro(unixMicros))+seqStride) / seqStride
}

// stridesOf works the number out for a state that does not record it, from each seq whose time is known.
func stridesOf(s *state.Summary, now time.Time) (strides int64) {
	if s.Strides != nil {
		return *s.Strides
	}
	logged := s.NextMicros
	for _, j := range s.Bounds.Jumps {
		logged = max(logged, j.UntilMicros)
		if j.UntilMicros != 0 {
			strides = max(strides, stridesAbove(j.Next-1, max(j.FromMicros, j.UntilMicros)))
		}
	}
	return max(strides, stridesAbove(s.Bounds.Head, cmp.Or(logged, now.UnixMicro())))
}
