package repair

import (
	"context"
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

// This file finds the moves that no change feed shows, and what a move can hide from a host's list.

// A sweep asks about so many accounts that have moved in within arrivalAge.
const mostArrivals, arrivalAge = 25, 2 * time.Hour

// It looks up so many that have moved out, in case the directory has removed the move.
const mostDeparted = 25

func (c *comparison) noteDeparted(a *model.Account) {
	if !a.Moved {
		return
	}
	if c.departures++; len(c.departed) < mostDeparted {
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

// askAboutArrivals puts the host's answers in place of their entries. The reference host's list does not show a repository that is imported into an active account.
func (c *comparison) askAboutArrivals(entries []entry) {
	for i := range entries {
		e := &entries[i]
		arrived := c.isHome(&e.ours) && e.ours.Moved && c.dated.Sub(e.ours.Resolved) < arrivalAge+c.config.SweepInterval
		if !arrived || e.ours.Mark != 0 || e.listed.Status.Inactive || c.arrivals >= mostArrivals || !wait.Sleep(c.ctx, tick) {
			continue
		}
		c.arrivals++
		_ = c.call(c.ctx, firstTry, func(ctx context.Context) error { // or else the entry stands
			rev, commit, err := c.config.Outbound.LatestCommit(ctx, c.name, e.ours.DID)
			if err == nil && rev > e.listed.Rev {
				e.listed.Rev, e.listed.Commit = rev, commit
			}
			return err
		})
	}
}
