package archive

import (
	"context"
	"errors"
	"iter"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/system/wait"
)

// Answer is what is known of a later history.
type Answer uint8

const (
	// Awaited is one that has been asked.
	Awaited Answer = iota
	// Runs is one that has answered. Its silence after that may be only a restart.
	Runs
)

// answerChanges are more than nodes that ask at the same time make.
const answerChanges = 3

// lastHistory returns the history that the lease names, or 0.
func (a *Archive) lastHistory(ctx context.Context) (model.Seq, error) {
	if _, err := a.readMarker(ctx); errors.Is(err, bucket.ErrNotFound) {
		return 0, nil
	} else if err != nil { // the prefix may be another cluster's
		return 0, err
	}
	c, err := a.readClaim(ctx)
	return c.History, err
}

// HighestSeq is the highest of which the archive shows a trace. After an error it may have a higher one.
func (a *Archive) HighestSeq(ctx context.Context) (model.Seq, error) {
	seen, unread := a.lastHistory(ctx)
	for object, err := range a.List(ctx) {
		if errors.Is(err, bucket.ErrDenied) { // keys that may only get
			return seen, unread
		} else if err != nil {
			return seen, err
		}
		seen = max(seen, object.Last)
	}
	return seen, unread
}

// HistoryAfter returns the history that the lease names if that began after a jump, and else 0.
func (a *Archive) HistoryAfter(ctx context.Context, jumped model.Seq) model.Seq {
	ctx, cancel := context.WithTimeout(ctx, lookInterval) // a bucket that is down must not keep a node from starting
	defer cancel()
	if history, _ := a.lastHistory(ctx); history > jumped {
		return history
	}
	return 0
}

// AskLater yields an answer every few seconds, for as long as the history that HistoryAfter found may run.
// Only a caller that goes on asks it, and that history then deletes nothing, until it has told the caller that it is a member.
func (a *Archive) AskLater(ctx context.Context, self model.NodeID) iter.Seq[Answer] {
	return func(yield func(Answer) bool) {
		var last claim
		told := false
		for rest, changes, answer := 0, -1, Awaited; (rest < restLooks || answer == Runs) && yield(answer); {
			due := func(c claim) bool {
				told = told || answer == Runs && c.Member == self
				return !told && (c.Member == 0 || c.Member == self || c == last) // another member needs one look to see its answer
			}
			switch c, err := a.ask(ctx, self, due); {
			case err != nil:
			case c == last || c.History == 0:
				rest++
			default:
				if last, rest, changes = c, 0, changes+1; changes >= answerChanges {
					answer = Runs
				}
			}
			if !wait.Sleep(ctx, lookInterval) {
				return
			}
		}
	}
}

func (a *Archive) ask(ctx context.Context, self model.NodeID, due func(claim) bool) (claim, error) {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	c, err := a.readClaim(ctx)
	if err == nil && c.History != 0 && c.Asker == 0 && due(c) {
		_ = a.writeClaim(ctx, claim{History: c.History, Asker: self}) // the next look tries again
	}
	return c, err
}
