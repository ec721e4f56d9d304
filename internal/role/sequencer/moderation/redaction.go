package moderation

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

// pagePause keeps the notices of a large host from queueing ahead of live events, here and at consumers.
const pagePause = 100 * time.Millisecond

// Redact answers control.Redact.
func (l *Leader) Redact(ctx context.Context, r *control.RedactRequest) (*control.Redacted, error) {
	redaction, reply := &model.Redaction{Host: r.Host, DIDs: []string{r.DID}}, &control.Redacted{}
	if r.Host != "" {
		if _, known := l.State.Host(r.Host); !known { // to call a mistyped name erased would mislead
			return nil, fmt.Errorf("host %s: %w", r.Host, control.ErrNotFound)
		}
		var err error
		if redaction.DIDs, reply.Next, err = l.banAndList(ctx, r.Host, r.After); err != nil {
			return nil, err
		}
	}
	reply.Accounts = len(redaction.DIDs)
	if reply.Accounts > 0 || l.State.Summary().View.Reached(model.Version9) { // a host with no accounts may have had frames set aside
		if _, err := l.Commit(ctx, &state.Command{Redact: redaction}); err != nil {
			return nil, err
		}
	}
	reply.Number = l.State.Summary().Bounds.Redactions.Made
	return reply, nil
}

// banAndList returns a page of the accounts whose identity names a host. The ban keeps it from adding events or accounts behind the page.
func (l *Leader) banAndList(ctx context.Context, name, after string) (dids []string, next string, err error) {
	if host, _ := l.State.Host(name); after == "" || !host.Banned { // that adds one which is unknown
		if _, err := l.Commit(ctx, &state.Command{Moderate: &control.Moderation{Action: control.BanHost, Subject: name}}); err != nil {
			return nil, "", err
		}
	}
	host, known := l.State.Host(name)
	if !known {
		return nil, "", fmt.Errorf("host %s: %w", name, control.ErrNotFound)
	}
	if after != "" && !wait.Sleep(ctx, pagePause) {
		return nil, "", ctx.Err()
	}
	accounts, err := l.State.Hosted(&control.AccountsOfHost{Host: host.ID, After: after, Limit: control.MaxPage})
	if len(accounts) == control.MaxPage {
		next = accounts[len(accounts)-1].DID
	}
	return model.DIDsOf(slices.DeleteFunc(accounts, func(a model.Account) bool { return a.Identity.Host != name })), next, err
}
