package repair

import (
	"context"
	"math/rand/v2"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// This file finds the moves that no change feed shows.

// A sweep looks up so many accounts that have moved out, in case the directory has removed the move.
const mostDeparted = 25

func (c *comparison) noteDeparted(a *model.Account) {
	if !a.Moved {
		return
	}
	c.departures++
	if len(c.departed) < mostDeparted {
		c.departed = append(c.departed, a.DID)
	} else if i := rand.IntN(c.departures); i < mostDeparted {
		c.departed[i] = a.DID
	}
}

// lookUpWeb resolves the host's did:web accounts.
func (h *host) lookUpWeb(ctx context.Context) error {
	for request := (control.AccountsOfHost{Host: h.id, After: "did:web:", Limit: control.MaxPage}); ; {
		accounts, err := callSparingly(h, control.Hosted, &request)
		if err != nil {
			return err
		}
		var dids []string
		for _, a := range *accounts {
			request.After = a.DID
			if !a.TakenDown && !a.Held {
				dids = append(dids, a.DID)
			}
		}
		h.lookUpAll(ctx, dids)
		if len(*accounts) < request.Limit {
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
