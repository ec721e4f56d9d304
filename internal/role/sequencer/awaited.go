package sequencer

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/fence"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	// After awaitFor, or once pushed out by maxAwaited others, an account is left to the comparison of its host's list.
	awaitFor   = time.Hour
	maxAwaited = 1 << 16
	// maxClaimants bounds the hosts remembered for one account.
	maxClaimants   = 4
	awaitInterval  = time.Second
	shortestAwait  = 2 * time.Second
	awaitedLookups = 16 // in each interval
)

// awaited remembers the accounts whose events were refused, in case the directory names their host later.
type awaited struct {
	mu    sync.Mutex
	byDID *simplelru.LRU[string, *refusals]
}

type refusals struct {
	hosts     []model.HostID
	last, due time.Time
}

func newAwaited() *awaited {
	byDID, _ := simplelru.NewLRU[string, *refusals](maxAwaited, nil) // the size is positive
	return &awaited{byDID: byDID}
}

func (w *awaited) note(claims model.Claims, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range claims {
		c := &claims[i]
		if c.Kind != model.ClaimRefusal {
			continue
		}
		r, known := w.byDID.Get(c.DID)
		if !known {
			r = &refusals{due: now}
			w.byDID.Add(c.DID, r)
		}
		r.last = now
		if !slices.Contains(r.hosts, c.Host) {
			r.hosts = append(r.hosts[max(0, len(r.hosts)+1-maxClaimants):], c.Host)
		}
	}
}

// changed makes an account due, since the change feed has named it.
func (w *awaited) changed(did string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r, known := w.byDID.Peek(did); known {
		r.due = time.Time{}
	}
}

// due returns the accounts to look at now, with the hosts that spoke for them. The gaps grow with the wait.
// Of those that no feed follows, it returns only so many.
func (w *awaited) due(now time.Time, followed func(did string) bool) map[string][]model.HostID {
	w.mu.Lock()
	defer w.mu.Unlock()
	due, lookups := map[string][]model.HostID{}, 0
	for _, did := range slices.Backward(w.byDID.Keys()) {
		r, _ := w.byDID.Peek(did)
		switch waited := now.Sub(r.last); {
		case waited > awaitFor:
			w.byDID.Remove(did)
		case now.Before(r.due):
		case followed(did):
			due[did], r.due = slices.Clone(r.hosts), now.Add(awaitFor)
		case lookups < awaitedLookups:
			due[did], r.due = slices.Clone(r.hosts), now.Add(max(shortestAwait, waited/4))
			lookups++
		}
	}
	return due
}

func (w *awaited) forget(did string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.byDID.Remove(did)
}

// watchAwaited has an account checked once the directory names a host whose events for it were refused.
func (o *office) watchAwaited() error {
	followed := func(did string) bool { return o.fence.trust(did) == fence.Followed }
	var checks errgroup.Group
	checks.SetLimit(2 * awaitedLookups)
	for did, hosts := range o.identities.awaited.due(time.Now(), followed) {
		checks.Go(func() error { return o.checkAwaited(did, hosts, followed(did)) })
	}
	return checks.Wait()
}

func (o *office) checkAwaited(did string, claimants []model.HostID, followed bool) error {
	if followed {
		if changed, err := o.identities.recentChange(did); changed == nil {
			return err
		}
	}
	identity, unanswered := o.lookup(o.ctx, &did)
	if unanswered != nil {
		if followed {
			o.identities.awaited.changed(did)
		}
		return nil
	}
	host, known := o.state.Host(identity.Host)
	if !known || !slices.Contains(claimants, host.ID) {
		return nil
	}
	o.identities.awaited.forget(did)
	accounts, err := o.state.Accounts([]string{did})
	if err != nil || accounts[0].Head.Rev != 0 || accounts[0].Mark != 0 {
		return err // the move or the refusal has marked it
	}
	_, err = o.commit(o.ctx, &state.Command{Suspect: &control.Suspicion{
		Host: host.ID, DIDs: []string{did}, Reason: "refused an event before the directory named its host",
	}})
	return err
}
