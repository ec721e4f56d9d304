package upkeep

import (
	"context"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const adoptAdvice = "nothing is deleted or erased in the bucket until you run driftwood cluster adopt-archive --yes on the one relay that is to keep it"

// contestWarning is "" unless another relay may need the archive's objects.
func contestWarning(s *state.Summary) string {
	switch {
	case s.Contest.Rival != 0:
		return "another relay has used the same --archive, from a copy of a data folder or a backup: stop one of them; " + adoptAdvice
	case s.Contest.Moved:
		return "a data folder was moved or copied, or a backup restored in another folder, so another relay may need the same --archive: give a copy its own copy of the prefix; " + adoptAdvice
	}
	return ""
}

// wordWarning is "" unless Summary.AwaitsWord is the only reason to ask an operator.
func wordWarning(s *state.Summary) string {
	if !s.AwaitsWord() || s.Contest != (model.Contest{}) {
		return ""
	}
	return "an erasure in the bucket waits for your word, since the relay has started anew, and cannot tell its disk from a copy: " +
		"if no other relay needs this --archive, run driftwood cluster adopt-archive --yes"
}

// couldRedactForRival reports a segment that must stay on the stores while the archive may be shared. Another relay may have the
// same seqs, and after a restore would read them from this object, with redactions that it was never given.
func couldRedactForRival(s *state.Summary, segment *model.Segment) bool {
	switch redactions := s.Bounds.Redactions; {
	case s.Contest == model.Contest{} && (!s.AwaitsWord() || model.IsKeptObject(segment.Last)):
		return false
	case model.IsKeptObject(segment.Last): // any may stand in, since a merge or a new import gives old records to new files
		return redactions.Made > redactions.Erased
	default: // a copy begins with a jump, and has its seqs to itself from there on
		shared := len(s.Bounds.Jumps) > 0 && s.Bounds.PastJumps(segment.After) < s.Bounds.Jumps[len(s.Bounds.Jumps)-1].After
		return shared && segment.Redactions > redactions.Erased
	}
}

// SeeLease answers control.SeeLease.
func (l *Leader) SeeLease(_ context.Context, lease *model.Lease) (*bool, error) {
	summary := l.State.Summary()
	contests := summary.History.ID != 0 && lease.Contests(summary.History)
	if !contests || lease.History.Seq <= summary.Contest.Rival {
		return &contests, nil
	}
	_, err := l.Commit(&state.Command{Contest: &model.Contest{Rival: lease.History.Seq}})
	return &contests, err
}

// SeeMove answers control.SeeMove.
func (l *Leader) SeeMove(_ context.Context, node *model.NodeID) (_ *control.None, err error) {
	_, err = l.Commit(&state.Command{Moved: *node})
	return &control.None{}, err
}

// Adopt takes an operator's word that no other relay needs the archive. After a contest it begins a history that
// is later than any rival's. One that still runs contests that anew, and one that is stopped does not start.
func (l *Leader) Adopt(draw func(*model.View, model.Seq) *model.History) error {
	s, word := l.State.Summary(), &state.Command{Contest: &model.Contest{}}
	if s.Contest != (model.Contest{}) {
		word.History = draw(s.View, max(s.History.Seq, s.Contest.Rival)+1)
	} else if !s.Replaced.Unvouched {
		return fmt.Errorf("%w: no other relay is known to need the archive, so there is nothing to adopt", control.ErrUnsafe)
	}
	_, err := l.Commit(word)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.archiving.kept = ""
	return err
}
