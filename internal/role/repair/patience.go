package repair

import (
	"cmp"
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
)

var errImpatient = errors.New("the host keeps failing, and the account's parked commits cannot wait for it")

// impatient returns a context for the wait at a gate. It ends with errImpatient if that is still
// failing when the patience for the account's parked commits is over. The caller says when the wait is.
func (j *job) impatient(ctx context.Context, g *gate) (_ context.Context, passed, done context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	waiting, passed := context.WithCancel(ctx)
	over := cmp.Or(j.past.FailingSince, time.Now()).Add(policy.FailurePatience)
	j.tasks.Go(func() {
		for pause := max(time.Until(over), tick); wait.Sleep(waiting, pause); pause = mostRest {
			if !g.isFailing() {
				continue
			}
			if account, err := j.account(waiting, j.did); err == nil && account.Parked > 0 && waiting.Err() == nil {
				cancel(errImpatient)
			}
		}
	})
	return ctx, passed, func() { cancel(nil) }
}
