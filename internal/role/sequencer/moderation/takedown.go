// Package moderation carries out an operator's takedowns, bans and redactions, and has the stores keep the rulings
// that record them. Package starting finds those that a state lacks, and upkeep erases redacted bytes.
package moderation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// Leader does the job for one term. It is safe for concurrent use.
type Leader struct {
	*leading.Term
	Lookup func(ctx context.Context, did *string) (*model.Identity, error)
}

// reversalLookup is within what the admin API waits for a leader.
const reversalLookup = 2 * time.Second

// Moderate first looks up an account that is restored and has no identity, as after a takedown ahead of its first event: its host is to be asked.
func (l *Leader) Moderate(ctx context.Context, r *control.Moderation) (*control.None, error) {
	if r.Action == control.TakeDownAccount && r.Undo {
		if stored, err := l.State.Accounts([]string{r.Subject}); err == nil && stored[0].TakenDown && stored[0].Resolved.IsZero() {
			ctx, cancel := context.WithTimeout(ctx, reversalLookup)
			defer cancel()
			_, _ = l.Lookup(ctx, &r.Subject) // if it fails, the answer has a caveat
		}
	}
	_, err := l.Commit(ctx, &state.Command{Moderate: r})
	return &control.None{}, err
}

// TakeDownHost answers control.TakeDownHost.
func (l *Leader) TakeDownHost(ctx context.Context, r *control.HostTakedown) (*control.TakenDown, error) {
	if r.Undo {
		return l.restoreHost(ctx, r)
	}
	if len(r.DIDs) > 0 {
		return l.changeTakedowns(ctx, r, r.DIDs, "")
	}
	dids, next, err := l.banAndList(ctx, r.Host, r.After)
	if err == nil && r.After == "" {
		_, err = l.Commit(ctx, &state.Command{Moderate: &control.Moderation{Action: control.DropBacklog, Subject: r.Host}})
	}
	if err != nil {
		return nil, err
	}
	return l.changeTakedowns(ctx, r, dids, next)
}

// restoreHost goes through the takedowns and not the host's accounts, since those may have moved.
func (l *Leader) restoreHost(ctx context.Context, r *control.HostTakedown) (*control.TakenDown, error) {
	dids, next, err := l.downWith(r.Host, r.After)
	// A host that was removed after its takedown is known only by its accounts.
	_, known := l.State.Host(r.Host)
	for ; !known && r.After == "" && len(dids) == 0 && err == nil; dids, next, err = l.downWith(r.Host, next) {
		if next == "" {
			return nil, fmt.Errorf("host %s: %w", r.Host, control.ErrNotFound)
		}
	}
	if err != nil {
		return nil, err
	}
	if r.After != "" && len(dids) > 0 && !wait.Sleep(ctx, pagePause) {
		return nil, ctx.Err()
	}
	reply, err := l.changeTakedowns(ctx, r, dids, next)
	if err != nil || next != "" || !known {
		return reply, err
	}
	_, err = l.Commit(ctx, &state.Command{Moderate: &control.Moderation{Action: control.BanHost, Subject: r.Host, Undo: true}})
	return reply, err
}

// downWith returns those of a page of the takedowns that went with a host.
func (l *Leader) downWith(host, after string) (dids []string, next string, err error) {
	page, err := l.State.Takedowns(&control.Page{After: after, Limit: control.MaxPage})
	return model.DIDsOf(slices.DeleteFunc(page.Accounts, func(a model.Account) bool { return !slices.Contains(a.TakenDownWith(), host) })), page.Next, err
}

func (l *Leader) changeTakedowns(ctx context.Context, r *control.HostTakedown, dids []string, next string) (*control.TakenDown, error) {
	change := &state.HostTakedown{DIDs: dids, Undo: r.Undo, Host: r.Host}
	result, err := l.Commit(ctx, &state.Command{TakeDown: change})
	if err != nil {
		return nil, err
	}
	return &control.TakenDown{Accounts: result.Added, Next: next}, nil
}

// DropThrough answers control.DropThrough.
func (l *Leader) DropThrough(ctx context.Context, r *control.Drop) (*control.None, error) {
	if !l.State.Summary().View.Reached(model.Version9) {
		r.Micros, r.Reset = 0, false
	}
	_, err := l.Commit(ctx, &state.Command{Drop: r})
	return new(control.None), err
}
