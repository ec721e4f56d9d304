package repair

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/wait"
)

// Anyone can make gaps at will, so exports have totals. One that has begun is never cut, since it would be wasted. The next waits instead.
const (
	// A host's large exports, and likewise its small ones, may be one largest export ahead of their rate. Strangers' hosts share those by domain.
	hostAllowance = maxExport
	// One account's large ones may be so far ahead: a repository of 2 GB can be fetched twice in a row.
	accountAllowance = 3 << 30
	// The leader hears of new bytes within shareInterval, and its answer is good for sharedFor.
	shareInterval, sharedFor, shareTime = time.Second, 3 * time.Second, 2 * time.Second
)

// total names some exports that count together. Its Bytes are unused.
type total struct {
	control.ExportCharge
	allowance int64
}

func (h *host) largeTotal() total { return h.total("large ") }
func (h *host) smallTotal() total { return h.total("small ") }

func (h *host) total(kind string) (t total) {
	h.locked(func() { t.Domain, t.Accounts = h.state.Domain, max(h.state.Accounts, 0) })
	t.Total, t.allowance = kind+h.name, hostAllowance
	if t.Domain != "" {
		t.Total = kind + "*." + t.Domain
	}
	return t
}

func accountTotal(did string) total { return total{control.ExportCharge{Total: did}, accountAllowance} }

// Share is control.ShareExports.
type Share func(context.Context, []control.ExportCharge) ([]model.ExportTally, error)

// totals are what the node knows of the cluster's. While the leader does not answer, it counts alone. It is safe for concurrent use.
type totals struct {
	share   Share // may be nil
	charged chan struct{}

	mu       sync.Mutex
	known    *simplelru.LRU[string, knownTally]
	unshared map[string]control.ExportCharge
}

type knownTally struct {
	model.ExportTally
	shared time.Time
}

func newTotals(share Share) *totals {
	known, _ := simplelru.NewLRU[string, knownTally](limitsFor(memory.Shares().Total).remembered, nil) // fails only for a size below 1
	return &totals{share: share, charged: make(chan struct{}, 1), known: known, unshared: map[string]control.ExportCharge{}}
}

func (all *totals) charge(t total, bytes int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	known := all.now(t)
	known.Bytes += bytes
	all.known.Add(t.Total, known)
	if all.share != nil {
		t.Bytes = all.unshared[t.Total].Bytes + bytes
		all.unshared[t.Total] = t.ExportCharge
		wait.Signal(all.charged)
	}
}

// now needs the lock.
func (all *totals) now(t total) knownTally {
	known, _ := all.known.Get(t.Total)
	known.Accounts = max(known.Accounts, t.Accounts)
	known.ExportTally = known.Plus(0, time.Now())
	return known
}

// isOver reports whether the next export must wait. It may ask the leader.
func (all *totals) isOver(ctx context.Context, t total) bool {
	if all.share != nil && time.Since(all.look(t).shared) > sharedFor {
		all.send(ctx, []control.ExportCharge{t.ExportCharge})
	}
	return all.look(t).Over(t.allowance) > 0
}

func (all *totals) look(t total) knownTally {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.now(t)
}

// run shares what is charged, until ctx ends.
func (all *totals) run(ctx context.Context) {
	for _, err := wait.Receive(ctx, all.charged); err == nil && wait.Sleep(ctx, shareInterval); _, err = wait.Receive(ctx, all.charged) {
		var charges []control.ExportCharge
		all.mu.Lock()
		for _, charge := range all.unshared {
			charges = append(charges, charge)
		}
		clear(all.unshared)
		all.mu.Unlock()
		all.send(ctx, charges)
	}
}

// send does not repeat a charge that fails, since this node still counts it. A total never falls by the leader's word, but by its accounts.
func (all *totals) send(ctx context.Context, charges []control.ExportCharge) {
	ctx, cancel := context.WithTimeout(ctx, shareTime)
	defer cancel()
	tallies, _ := all.share(ctx, charges)
	all.mu.Lock()
	defer all.mu.Unlock()
	for i, charge := range charges {
		known := all.now(total{ExportCharge: charge})
		known.shared = time.Now()
		if i < len(tallies) {
			known.Bytes, known.Accounts = max(known.Bytes, tallies[i].Bytes+all.unshared[charge.Total].Bytes), tallies[i].Accounts
		}
		all.known.Add(charge.Total, known)
	}
}

// awaitTotal shows an operator why the job waits.
func (j *job) awaitTotal(ctx context.Context, t total, stage Stage, pause time.Duration) {
	before := j.stage.Load()
	defer j.stage.Store(before)
	for j.totals.isOver(ctx, t) {
		j.stage.Store(stage)
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}

// Owner is whose turn a host's work counts as: its domain's if it is a stranger, or else its own.
func (r *Repairer) Owner(id model.HostID) (owner string) {
	if h := r.host(id); h != nil {
		h.locked(func() { owner = cmp.Or(h.state.Domain, h.name) })
	}
	return owner
}
