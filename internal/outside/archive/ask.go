package archive

import (
	"context"
	"iter"

	"driftwood.example/driftwood/internal/cluster/model"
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

// LastHistory returns the history that the lease names, or 0. It hardly waits, since a bucket that is down must not keep a node from starting.
func (a *Archive) LastHistory(ctx context.Context) model.Seq {
	ctx, cancel := context.WithTimeout(ctx, lookInterval)
	defer cancel()
	if _, err := a.readMarker(ctx); err != nil { // the prefix may be another cluster's
		return 0
	}
	c, _ := a.readClaim(ctx)
	return c.History
}

// AskLater yields an answer every few seconds, for as long as a history that began after a jump may run.
// Only a caller that goes on asks it, and that history then deletes nothing.
func (a *Archive) AskLater(ctx context.Context, jumped model.Seq) iter.Seq[Answer] {
	return func(yield func(Answer) bool) {
		if a.LastHistory(ctx) <= jumped {
			return
		}
		var last claim
		for rest, changes, answer := 0, -1, Awaited; (rest < restLooks || answer == Runs) && yield(answer); {
			switch c, err := a.ask(ctx); {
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

func (a *Archive) ask(ctx context.Context) (claim, error) {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	c, err := a.readClaim(ctx)
	if err == nil && c.History != 0 && !c.Asks {
		_ = a.writeClaim(ctx, claim{History: c.History, Asks: true}) // the next look tries again
	}
	return c, err
}
