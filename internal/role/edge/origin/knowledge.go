package origin

import (
	"errors"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/follow"
)

// cutOffAfter outlasts an election, and two signs of life.
const cutOffAfter = 3 * follow.SignOfLife

// After each of these a follower's copies may be wrong.
var (
	ErrJumped = errors.New("the origin's seq has jumped, as after a restore")
	ErrLapsed = fmt.Errorf("the origin has given no word for %.0f minutes", control.FollowerLease.Minutes())
)

// knowledge is what a follower knows of its origin, within one history. It does no I/O and reads no clock.
type knowledge struct {
	word *follow.Word // nil before the first
	// The lease runs from when the last word was asked for, so that one which lay unread renews nothing.
	asked, answered time.Time
	// before is how many redactions preceded the first word, and so every copy.
	before uint64
	// fed is when the live feed last showed that it works, and reached how far it has come.
	fed     time.Time
	reached model.Seq
}

// take returns ErrJumped for a word that does not continue the last. Known is the head when it was asked for.
func (s *knowledge) take(word *follow.Word, known model.Seq, asked, now time.Time) error {
	if s.word == nil {
		s.before, s.fed, s.reached = word.Bounds.Redactions.Made, now, word.Bounds.Head
	} else if err := s.check(now); err != nil {
		return err
	} else if last := s.word; word.History != last.History || jumpEnd(word) > jumpEnd(last) ||
		word.Bounds.Head < known || word.Bounds.Redactions.Made < last.Bounds.Redactions.Made {
		return ErrJumped
	}
	// The origin's erasure waits for no follower, so this one goes on telling its own copies apart by account.
	word.Bounds.Redactions.Erased = s.before
	s.word, s.asked, s.answered = word, asked, now
	return nil
}

// jumpEnd shows a jump a heartbeat before the history does.
func jumpEnd(word *follow.Word) model.Seq {
	if jumps := word.Bounds.Jumps; len(jumps) > 0 {
		return jumps[len(jumps)-1].Next
	}
	return 0
}

// feed notes how far the live feed has come. A mere sign of life counts only beside a word, since followers in a loop would give each other those for ever.
func (s *knowledge) feed(reached model.Seq, now time.Time) {
	if reached > s.reached || !s.lacksWord(now) {
		s.fed, s.reached = now, max(s.reached, reached)
	}
}

// check returns ErrLapsed once the lease is over.
func (s *knowledge) check(now time.Time) error {
	if s.word != nil && now.Sub(s.asked) >= control.FollowerLease {
		return ErrLapsed
	}
	return nil
}

func (s *knowledge) head() model.Seq {
	if s.word == nil {
		return 0
	}
	return max(s.word.Bounds.Head, s.reached)
}

func (s *knowledge) lacksWord(now time.Time) bool { return now.Sub(s.answered) > cutOffAfter }
func (s *knowledge) lacksFeed(now time.Time) bool { return now.Sub(s.fed) > cutOffAfter }
