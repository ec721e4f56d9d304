package repair

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

// This file asks whether an account has changed since its records were kept.

// AskOffline is an entries.Ask. It calls no host that is banned or removed.
// One whose calls time out counts as silent for all its debtors, each of which would wait as long.
func (r *Repairer) AskOffline(ctx context.Context, id model.HostID, debtor *control.Debtor) bool {
	h, done := r.borrow(id)
	if h == nil {
		return true
	}
	defer done()
	var named model.Head
	if !h.calls.hangs() {
		asking, stop := context.WithCancel(ctx)
		go func() {
			for wait.Sleep(asking, mostRest) && !h.calls.hangs() {
			}
			stop()
		}()
		named = h.headOrRev(asking, debtor.DID)
		stop()
	}
	return h.standsStill(ctx, debtor, named)
}

// headOrRev is zero if the host gives neither.
func (h *host) headOrRev(ctx context.Context, did string) (named model.Head) {
	if named.Rev, named.Commit = h.latest(ctx, did); named.Rev == 0 {
		_ = h.call(ctx, firstTry, func(ctx context.Context) error {
			repo, err := h.config.Outbound.RepoStatus(ctx, h.name, did)
			named.Rev = repo.Rev
			return err
		})
	}
	return named
}

// standsStill reports that the host has named no later head than we have. If it has, that is recorded for when the host names none.
func (h *host) standsStill(ctx context.Context, debtor *control.Debtor, named model.Head) bool {
	rev, commit := named.Rev, named.Commit
	account, err := h.account(ctx, debtor.DID)
	switch ourRev, ours := account.Latest(); {
	case err != nil:
	case rev == 0:
		return debtor.Tracked || account.Mark == 0
	case rev == ourRev || !commit.IsZero() && (commit == ours || commit == debtor.Copied.Commit):
		return true
	case rev < ourRev:
		return debtor.Tracked
	default:
		h.recordAhead(ctx, debtor, rev)
	}
	return false
}
