package identities

import (
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/fence"
)

// Confirm hears the directory before a finding, which can put an event on the feed. If the
// identity has changed, the state sees that the finding no longer holds.
func (ids *Leader) Confirm(ctx context.Context, f *model.Finding) error {
	// A head lets out only commits that have passed the fence themselves, unless some may have flowed through an outage.
	if f.Kind != model.Named || ids.FlowInOutage || !ids.Gate.Current() {
		if err := ids.Gate.Pass(ctx, time.Now()); err != nil {
			return err
		}
	}
	stored, err := ids.State.Accounts([]string{f.Basis.DID})
	if err != nil {
		return err
	}
	if ids.passesSetAside(f, &stored[0]) {
		return errors.New("the account has commits that are set aside, and are yet to be read again")
	}
	distrusted := ids.distrusted(&stored[0]) && !read(ids.Gate, (*fence.Fence).Flowing)
	if ids.Gate.trust(f.Basis.DID) != fence.LookUp && !distrusted {
		if (ids.FlowInOutage || ids.State.Summary().Distrusts(stored[0].Resolved)) && f.Basis.Parked > 0 && ids.Gate.Current() {
			_, _ = ids.Lookup(ctx, &f.Basis.DID) // an answer releases commits that a dispute has parked
		}
		return nil
	}
	identity, err := ids.Lookup(ctx, &f.Basis.DID)
	// A document often vanishes with its account, and the last host named may still say so.
	if err == nil && *identity == model.Unusable && (f.Kind == model.Resynced || f.Kind == model.Named || distrusted) {
		return errors.New("the account's DID document names no host and key")
	}
	if f.Kind == model.StatusDiffers && ids.isHeldBack(f) {
		return errors.New("the account's status waits behind commits that are set aside")
	}
	if errors.Is(err, control.ErrDirectoryUnavailable) && ids.siteIsSilent(f.Basis.DID) && withoutSite(f, &stored[0]) {
		return nil
	}
	return err
}

// documentPatience is how long a status waits for a document that may be gone for good.
const documentPatience = time.Hour

func (ids *Leader) isHeldBack(f *model.Finding) bool {
	return ids.hasSetAside(f, func(run model.SetAside) bool {
		return run.HoldsBack(f.Status.Reason) && ids.Now().Sub(run.Rev.Time()).Abs() < documentPatience
	})
}

// passesSetAside reports a head beyond commits that the directory now bears out. A check waits for those itself, unless it has outlived its host's reader.
func (ids *Leader) passesSetAside(f *model.Finding, a *model.Account) bool {
	return (f.Kind == model.Named || f.Kind == model.Resynced) && ids.hasSetAside(f, func(run model.SetAside) bool {
		return run.BadKey != a.Identity.Key && run.Rev <= f.Head.Rev && run.LastRev > a.Head.Rev
	})
}

func (ids *Leader) hasSetAside(f *model.Finding, match func(model.SetAside) bool) bool {
	host, _ := ids.State.Host(f.Basis.Identity.Host)
	return slices.ContainsFunc(ids.State.SetAside(&host), func(run model.SetAside) bool { return run.DID == f.Basis.DID && match(run) })
}
