// Package awaited remembers the accounts whose events were refused, in case the directory
// names their host later. It does no I/O and reads no clock.
package awaited

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// After awaitFor, or once pushed out by maxAwaited others, an account is left to the comparison of its host's list.
	awaitFor   = time.Hour
	maxAwaited = 1 << 16
	// maxClaimants bounds the hosts remembered for one account.
	maxClaimants  = 4
	shortestAwait = 2 * time.Second
	// MaxLookups is how many accounts that no feed follows are due at once.
	MaxLookups = 16
)

// Accounts is safe for concurrent use.
type Accounts struct {
	mu    sync.Mutex
	byDID *simplelru.LRU[string, *refusals]
}

type refusals struct {
	hosts     []model.HostID
	last, due time.Time
	rev       tid.TID // the lowest
}

// New returns an empty set.
func New() *Accounts {
	byDID, _ := simplelru.NewLRU[string, *refusals](maxAwaited, nil) // the size is positive
	return &Accounts{byDID: byDID}
}

// Note takes the claims of a batch.
func (w *Accounts) Note(claims model.Claims, now time.Time) {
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
		if c.Head.Rev != 0 && (r.rev == 0 || c.Head.Rev < r.rev) {
			r.rev = c.Head.Rev
		}
		if !slices.Contains(r.hosts, c.Host) {
			r.hosts = append(r.hosts[max(0, len(r.hosts)+1-maxClaimants):], c.Host)
		}
	}
}

// Refused returns the lowest rev that was refused for an account, if a host is among those that spoke for it.
func (w *Accounts) Refused(did string, host model.HostID) tid.TID {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r, known := w.byDID.Peek(did); known && slices.Contains(r.hosts, host) {
		return r.rev
	}
	return 0
}

// Changed makes an account due, since the change feed has named it.
func (w *Accounts) Changed(did string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r, known := w.byDID.Peek(did); known {
		r.due = time.Time{}
	}
}

// Due returns the accounts to look at now, with the hosts that spoke for them. The gaps grow with the wait.
// Of those that no feed follows, it returns only so many.
func (w *Accounts) Due(now time.Time, followed func(did string) bool) map[string][]model.HostID {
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
		case lookups < MaxLookups:
			due[did], r.due = slices.Clone(r.hosts), now.Add(max(shortestAwait, waited/4))
			lookups++
		}
	}
	return due
}

// Forget ends the wait for an account.
func (w *Accounts) Forget(did string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.byDID.Remove(did)
}
