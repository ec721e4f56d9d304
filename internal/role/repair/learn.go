package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/backoff"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// hostLookups of one host's listed accounts are in flight at once, and learnedTogether share an entry of the log.
	hostLookups     = 8
	learnedTogether = 100
	// spareLookups may find no account of the host's, beyond as many as do.
	spareLookups = 1000
)

// spares are the lookups that may still find no account of the host's. It lists those that have left it as inactive, so
// inactive ones have a count of their own. While that is used up, they are left to the next sweep.
type spares struct{ active, inactive int }

// relearnPauses follow a pass that failed somewhere, until they are as long as the wait for a sweep.
var relearnPauses = backoff.Doubling{First: 5 * time.Second, Most: time.Hour}

// startLearning looks up the accounts that never wrote, from a place in the list on.
// It reads that at its own pace: a large host takes hours, and its sweeps must not wait for that.
func (h *host) startLearning(cursor string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.learning {
		h.learning = true
		h.tasks.Go(func() { h.learn(cursor) })
	}
}

// learn spares the directory by giving up after many accounts that are not the host's. The next pass then begins behind those.
// One whose page must give way gets in line for that page again.
func (h *host) learn(cursor string) {
	if h.learnerSlots.Acquire(h.ctx, 1) != nil {
		return
	}
	var skip, passed int
	var whole, skipsLapses bool
	var lapsed *string // the first page with a lookup that failed
	h.locked(func() { skip, skipsLapses = h.strangers, h.lapsed })
	first := cursor
	spare, earlier := spares{spareLookups, spareLookups}, 0 // of those passed, so many are on earlier pages
	var reading *pass
	visit := func(p *page) bool {
		if p.cursor != cursor {
			cursor, earlier = p.cursor, passed
		}
		unknown := slices.DeleteFunc(p.entries, func(e entry) bool {
			return !policy.Unnoted(&e.ours, e.listed) || isResolved(&e.ours) && !h.onlyMirrored(&e)
		})
		skipped := min(max(0, skip-passed), len(unknown))
		failed := func() { lapsed = cmp.Or(lapsed, new(p.cursor)) }
		passed += skipped
		if skipped > 0 && skipsLapses {
			failed()
		}
		for some := range slices.Chunk(unknown[skipped:], learnedTogether) {
			if !reading.persist(func() error { return h.learnSome(some, &spare, &passed, failed) }) || spare.active < 0 {
				return false
			}
		}
		return true
	}
	for {
		reading = h.newPass(h.learnRoom)
		whole, _ = reading.eachPage(cursor, visit)
		if gaveWay := reading.close(); whole {
			passed = 0
		} else if gaveWay && spare.active >= 0 {
			skip, passed = max(skip, passed), earlier
			continue
		}
		break
	}
	if whole && lapsed != nil {
		first = *lapsed
	}
	var record func() error
	var pause time.Duration
	h.locked(func() {
		h.learning, h.strangers, record, h.recordSweep = false, passed, h.recordSweep, nil
		if h.unlearned = !whole || lapsed != nil; h.unlearned {
			pause = relearnPauses.Next(h.relearnPause)
		}
		h.relearnPause, h.lapsed = pause, lapsed != nil
	})
	if h.persist(h.recordPartial) && record != nil {
		h.persist(record)
	}
	h.learnerSlots.Release(1)
	if pause > 0 && pause < min(cmp.Or(h.config.SweepInterval, relearnPauses.Most), relearnPauses.Most) && spare.active >= 0 && wait.Sleep(h.ctx, pause) {
		h.startLearning(first)
	}
}

// recordPartial has the sequencer count the host among those that backfills may lack accounts of, or no longer.
func (h *host) recordPartial() error {
	if err := h.recording.Acquire(h.ctx, 1); err != nil {
		return err
	}
	defer h.recording.Release(1)
	var partial bool
	h.locked(func() { partial = h.unread || h.unlearned || h.learning && h.partial })
	if partial == h.partial {
		return nil
	}
	_, err := control.Call(h.ctx, h.config.Control, control.Compared, &control.Comparison{Host: h.id, Partial: &partial})
	if err == nil {
		h.partial = partial
	}
	return err
}

// leaveToLearner has a first sweep recorded only once its accounts have been looked up, if that is under way.
// Otherwise the host's next reader would not learn the rest before its regular sweep.
func (h *host) leaveToLearner(record func() error) (left bool) {
	h.locked(func() {
		if left = h.learning; left {
			h.recordSweep = record
		}
	})
	return left
}

func isResolved(a *model.Account) bool { return !a.Resolved.IsZero() }

// onlyMirrored reports a quiet account whose identity the directory's import has brought since the sweep passed it.
func (h *host) onlyMirrored(e *entry) bool {
	return h.isHome(&e.ours) && e.ours.Listed.Rev == 0 && !policy.Suspect(&e.ours, e.listed, model.Host{Name: h.name, Added: h.added})
}

// learnSome spares the directory the accounts that have written since their page was read.
func (h *host) learnSome(entries []entry, spare *spares, unknown *int, failed func()) error {
	entries, err := h.refresh(entries)
	if err != nil {
		return err
	}
	lookUp := func(inactive bool) (confirmed, others int) {
		dids := didsOf(slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return e.listed.Status.Inactive != inactive }), isResolved)
		confirmed, unanswered := h.lookUpAll(h.ctx, dids)
		if len(unanswered) > 0 {
			failed()
		}
		return confirmed, len(dids) - confirmed
	}
	confirmed, others := lookUp(false)
	spare.active += confirmed - others
	if spare.inactive += confirmed; spare.inactive >= 0 {
		confirmed, others = lookUp(true)
		spare.inactive += confirmed - others
	}
	if entries, err = h.refresh(entries); err != nil {
		return err
	}
	left := len(didsOf(entries, isResolved))
	*unknown += left
	if left == len(entries) {
		return nil
	}
	return h.noteListed(entries)
}

// lookUpAll has the sequencer resolve DIDs, and counts those that the directory gives to this host.
func (h *host) lookUpAll(ctx context.Context, dids []string) (confirmed int, unanswered []string) {
	var mu sync.Mutex
	var lookups errgroup.Group
	lookups.SetLimit(hostLookups)
	for _, did := range dids {
		if !h.awaitDirectory(ctx) {
			break
		}
		lookups.Go(func() error {
			identity, err := h.lookUp(ctx, did)
			if err != nil {
				wait.Sleep(ctx, mostRest)
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				unanswered = append(unanswered, did)
			} else if identity.Host == h.name {
				confirmed++
			}
			return nil
		})
	}
	_ = lookups.Wait() // none fails
	return confirmed, unanswered
}

// awaitDirectory waits for a turn to look up an account that no event waits for.
func (h *host) awaitDirectory(ctx context.Context) bool {
	for h.awaitSpareLookup(ctx, control.Spare{}) == nil {
		if beatReply, _ := h.config.Control.LastReply(); beatReply.DirectoryProblem == "" {
			return true
		}
		wait.Sleep(ctx, mostRest)
	}
	return false
}

func (h *host) noteListed(entries []entry) error {
	for some := range slices.Chunk(entries, control.MaxPage) {
		listing := control.Listing{Host: h.id, Accounts: make([]control.ListedAccount, len(some))}
		for i, e := range some {
			listing.Accounts[i] = control.ListedAccount{DID: e.ours.DID, Listed: e.listed.Listed()}
			if e.listed.Commit.IsZero() { // a rev alone is no head
				listing.Accounts[i].Listed.Rev = 0
			}
		}
		if _, err := callSparingly(h, control.NoteListed, &listing); err != nil {
			return err
		}
	}
	return nil
}
