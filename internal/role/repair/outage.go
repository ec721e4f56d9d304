package repair

import (
	"context"
	"errors"
	"net"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/repair/policy"
)

// outage is what is known of a host whose stream has long been down. Most such hosts are gone, so one is
// asked a few questions now and then, and its accounts are checked and swept only while it answers one.
type outage struct {
	policy.Spell
	answers, probing bool
	nextProbe        time.Time
}

const leastProbePause, mostProbePause = time.Minute, time.Hour

const probedAccounts = 3

func (h *host) connected() bool {
	progress, ok := h.config.Streams().Progress(h.id)
	return ok && progress.Connected
}

// reachable reports whether there is any use in asking the host.
func (h *host) reachable() (reachable bool) {
	h.locked(func() { reachable = h.outage.answers })
	return reachable || h.connected()
}

// probeIfDown is called every second while the stream is down.
func (h *host) probeIfDown(now time.Time) {
	h.observe(func(c *policy.CatchUp) {
		switch o := &h.outage; {
		case o.probing:
		case !c.IsDown():
			*o = outage{}
		case !now.Before(o.nextProbe) && h.sweepStarts.AllowN(now, 1):
			h.startProbe(now)
		}
	})
}

func (h *host) startProbe(now time.Time) {
	o := &h.outage
	o.probing, o.nextProbe = true, now.Add(max(leastProbePause, o.Again(now, mostProbePause)))
	h.tasks.Go(h.probe)
}

// probe looks up the did:web accounts of a host that does not answer, since that has no sweep to do so.
func (h *host) probe() {
	answers := h.answersAnything()
	if !answers {
		_ = h.lookUpWeb(h.ctx) // or else at the next probe
	}
	h.locked(func() { h.outage.answers, h.outage.probing = answers, false })
}

// answersAnything goes on to other accounts, and then to the list, for as long as a failure may be one account's own.
func (h *host) answersAnything() bool {
	accounts, err := callSparingly(h, control.Hosted, &control.AccountsOfHost{Host: h.id, Limit: probedAccounts})
	if err != nil || len(*accounts) == 0 {
		return false
	}
	for _, a := range *accounts {
		err = h.call(h.ctx, firstTry, func(ctx context.Context) error {
			_, err := h.ask(ctx, &model.Account{DID: a.DID})
			return err
		})
		if err == nil || isUnreached(err) || outbound.RetryAfter(err) > 0 {
			return err == nil
		}
	}
	return h.call(h.ctx, firstTry, func(ctx context.Context) error {
		_, _, err := h.config.Outbound.ListRepos(ctx, h.name, "")
		return err
	}) == nil
}

// isUnreached reports a call that got no connection, as the next would not.
func isUnreached(err error) bool {
	dial, ok := errors.AsType[*net.OpError](err)
	return ok && dial.Op == "dial"
}
