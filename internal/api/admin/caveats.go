package admin

import (
	"cmp"
	"context"
	"math"
	"net/netip"
	"slices"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/outside/hostname"
)

// caveat does not fail the call: the change is made, whether or not this can be found out.
func caveat(c *web.Call, reversed control.Moderation) (text string) {
	if c.OK() {
		_ = c.Attempt(func(c *web.Call) { text = stillInForce(c, reversed) })
	}
	return text
}

// notInForce reports that there is no decision for a reversal to lift, as when its subject is mistyped.
// The leader itself refuses that for a consumer, and for a host that it does not know.
func notInForce(c *web.Call, reversal control.Moderation) bool {
	switch reversal.Action {
	case control.BanHost:
		host := c.FindHost(reversal.Subject)
		return host != nil && !host.Banned
	case control.BanDomain:
		return !slices.Contains(policy(c).BannedDomains, reversal.Subject)
	case control.TakeDownAccount:
		account := c.Account(reversal.Subject)
		return !account.TakenDown && !account.StatusUnknown // a second reversal announces such an account as active
	}
	return false
}

// unmatchedBan warns of a ban that closes no connection. Behind a proxy that is not trusted, it will never refuse one either.
func (a *api) unmatchedBan(c *web.Call, subject string) string {
	addresses, err := netip.ParsePrefix(subject)
	if err != nil {
		return ""
	}
	for _, consumer := range a.survey.Consumers(c.Context(), "", math.MaxInt32).Items {
		address, _ := netip.ParseAddr(consumer.Address) // it was written from one
		if addresses.Contains(address) {
			return ""
		}
	}
	return "no consumer is listed at " + subject + ". If it comes through a proxy, the ban holds only once --trusted-proxies names that proxy"
}

// stillInForce says what goes on keeping a subject out, once a decision about it has been reversed.
func stillInForce(c *web.Call, reversed control.Moderation) string {
	var narrower string
	switch reversed.Action {
	case control.BanHost, control.BanDomain:
		for _, domain := range policy(c).BannedDomains {
			if hostname.Under(reversed.Subject, domain) {
				return reversed.Subject + " stays banned, since the domain " + domain + " is"
			}
			if reversed.Action == control.BanDomain && hostname.Under(domain, reversed.Subject) {
				narrower = domain
			}
		}
	case control.BanConsumer:
		addresses, _ := netip.ParsePrefix(reversed.Subject) // it was written from one
		for _, ban := range policy(c).BannedConsumers {
			if ban.Bits() <= addresses.Bits() && ban.Overlaps(addresses) {
				return reversed.Subject + " stays banned, since the range " + ban.String() + " is"
			}
			if ban.Overlaps(addresses) {
				narrower = ban.String()
			}
		}
	case control.TakeDownAccount:
		if account := c.Account(reversed.Subject); account.HostStatus.Inactive {
			return reversed.Subject + " stays inactive: its host says that it is " + cmp.Or(account.HostStatus.Reason, "not active") + ", and only the host can change that"
		} else if account.StatusUnknown && !account.Identity.Deleted() {
			return reversed.Subject + " stays inactive until its host answers for it, since no host has shown it yet: to announce it as active now, restore it again"
		} else if account.Resolved.IsZero() && account.Trouble != "" {
			return reversed.Subject + " could not be looked up, so what it has missed is resynced only at its next event or its host's next sweep"
		}
	}
	if narrower != "" {
		return narrower + " has a ban of its own, which stays"
	}
	return ""
}

// saving waits until the stores and the archive have a change. Like caveat, it does not fail the call.
func saving(c *web.Call) (s wire.Saving) {
	if !c.OK() {
		return s
	}
	ctx, cancel := context.WithTimeout(c.Context(), control.SaveTime*3/2)
	defer cancel()
	unsaved, err := control.Call(ctx, c.Control, control.AwaitRulings, &control.None{})
	if err != nil {
		return wire.Saving{Unsaved: "the change is in force, but no leader has said that it is saved for a restore: repeat the command to be sure"}
	}
	return wire.Saving{Unsaved: *unsaved}
}
