package repair

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
)

// This file finds the moves that no change feed shows, and that neither host need announce.

// lookUpWeb resolves the host's did:web accounts.
func (h *host) lookUpWeb(ctx context.Context) error {
	for request := (control.AccountsOfHost{Host: h.id, After: "did:web:", Limit: control.MaxPage}); ; {
		accounts, err := callSparingly(h, control.Hosted, &request)
		if err != nil {
			return err
		}
		var dids []string
		for _, a := range *accounts {
			if request.After = a.DID; !a.TakenDown && !a.Held {
				dids = append(dids, a.DID)
			}
		}
		if h.lookUpAll(ctx, dids); len(*accounts) < request.Limit {
			return nil
		}
	}
}

// lookUpUnfollowed takes accounts that the host lists as active and that we have at another, and resolves those that no feed keeps current.
func (h *host) lookUpUnfollowed(ctx context.Context, dids []string) error {
	if len(dids) == 0 {
		return nil
	}
	stored, err := callSparingly(h, control.Identities, &dids)
	if err != nil {
		return err
	}
	var unfollowed []string
	for i, identity := range *stored {
		if identity.Fresh == 0 {
			unfollowed = append(unfollowed, dids[i])
		}
	}
	h.lookUpAll(ctx, unfollowed)
	return nil
}
