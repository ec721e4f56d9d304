package sequencer

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/awaited"
	"driftwood.example/driftwood/internal/role/sequencer/fence"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const awaitInterval = time.Second

// watchAwaited has an account checked once the directory names a host whose events for it were refused.
func (o *leadership) watchAwaited() error {
	followed := func(did string) bool { return o.fence.trust(did) == fence.Followed }
	var checks errgroup.Group
	checks.SetLimit(2 * awaited.MaxLookups)
	for did, hosts := range o.identities.awaited.Due(time.Now(), followed) {
		checks.Go(func() error { return o.checkAwaited(did, hosts, followed(did)) })
	}
	return checks.Wait()
}

func (o *leadership) checkAwaited(did string, claimants []model.HostID, followed bool) error {
	if followed {
		if changed, err := o.identities.recentChange(did); changed == nil {
			return err
		}
	}
	identity, unanswered := o.lookup(o.ctx, &did)
	if unanswered != nil {
		if followed {
			o.identities.awaited.Changed(did)
		}
		return nil
	}
	host, known := o.state.Host(identity.Host)
	if !known || !slices.Contains(claimants, host.ID) {
		return nil
	}
	o.identities.awaited.Forget(did)
	accounts, err := o.state.Accounts([]string{did})
	if err != nil || accounts[0].Head.Rev != 0 || accounts[0].Mark != 0 {
		return err // the move or the refusal has marked it
	}
	_, err = o.commit(o.ctx, &state.Command{Suspect: &control.Suspicion{
		Host: host.ID, DIDs: []string{did}, Reason: "refused an event before the directory named its host",
	}})
	return err
}

// refusedAt returns the rev of an account's first commit that was refused while the state could not note that, or 0.
func (ids *identities) refusedAt(did, host string) tid.TID {
	h, known := ids.o.state.Host(host)
	if !known || !ids.o.state.Summary().View.Reached(model.Version5) {
		return 0
	}
	return ids.awaited.Refused(did, h.ID)
}
