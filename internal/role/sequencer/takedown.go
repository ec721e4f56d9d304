package sequencer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// reversalLookup is within what the admin API waits for a leader.
const reversalLookup = 2 * time.Second

// moderate first looks up an account that is restored and has no identity, as after a takedown ahead of its first event: its host is to be asked.
func (o *leadership) moderate(ctx context.Context, r *control.Moderation) (*control.None, error) {
	if r.Action == control.TakeDownAccount && r.Undo {
		if stored, err := o.state.Accounts([]string{r.Subject}); err == nil && stored[0].TakenDown && stored[0].Resolved.IsZero() {
			ctx, cancel := context.WithTimeout(ctx, reversalLookup)
			defer cancel()
			_, _ = o.lookup(ctx, &r.Subject) // if it fails, the answer has a caveat
		}
	}
	_, err := o.commit(ctx, &state.Command{Moderate: r})
	return &control.None{}, err
}

func (o *leadership) takeDownHost(ctx context.Context, r *control.HostTakedown) (*control.TakenDown, error) {
	if r.Undo {
		return o.restoreHost(ctx, r)
	}
	if len(r.DIDs) > 0 {
		return o.changeTakedowns(ctx, r, r.DIDs, "")
	}
	dids, next, err := o.banAndList(ctx, r.Host, r.After)
	if err == nil && r.After == "" {
		_, err = o.commit(ctx, &state.Command{Moderate: &control.Moderation{Action: control.DropBacklog, Subject: r.Host}})
	}
	if err != nil {
		return nil, err
	}
	return o.changeTakedowns(ctx, r, dids, next)
}

// restoreHost goes through the takedowns and not the host's accounts, since those may have moved.
func (o *leadership) restoreHost(ctx context.Context, r *control.HostTakedown) (*control.TakenDown, error) {
	dids, next, err := o.downWith(r.Host, r.After)
	// A host that was removed after its takedown is known only by its accounts.
	_, known := o.state.Host(r.Host)
	for ; !known && r.After == "" && len(dids) == 0 && err == nil; dids, next, err = o.downWith(r.Host, next) {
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
	reply, err := o.changeTakedowns(ctx, r, dids, next)
	if err != nil || next != "" || !known {
		return reply, err
	}
	_, err = o.commit(ctx, &state.Command{Moderate: &control.Moderation{Action: control.BanHost, Subject: r.Host, Undo: true}})
	return reply, err
}

// downWith returns those of a page of the takedowns that went with a host.
func (o *leadership) downWith(host, after string) (dids []string, next string, err error) {
	page, err := o.state.Takedowns(&control.Page{After: after, Limit: control.MaxPage})
	return didsOf(slices.DeleteFunc(page.Accounts, func(a model.Account) bool { return !slices.Contains(a.TakenDownWith(), host) })), page.Next, err
}

func (o *leadership) changeTakedowns(ctx context.Context, r *control.HostTakedown, dids []string, next string) (*control.TakenDown, error) {
	change := &state.HostTakedown{DIDs: dids, Undo: r.Undo, Host: r.Host}
	result, err := o.commit(ctx, &state.Command{TakeDown: change})
	if err != nil {
		return nil, err
	}
	return &control.TakenDown{Accounts: result.Added, Next: next}, nil
}

func (o *leadership) dropThrough(ctx context.Context, r *control.Drop) (*control.None, error) {
	if !o.state.Summary().View.Reached(model.Version8) {
		r.Oldest = model.Mark{}
	}
	_, err := o.commit(ctx, &state.Command{Drop: r})
	return new(control.None), err
}
