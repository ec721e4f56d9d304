package repair

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// This file asks whether an account has changed since its records were kept.

const (
	// offlinePatience bounds the question to a host that has no stream, however its calls fail.
	offlinePatience = callTimeout + 5*time.Second
	// Once so many in a row have been slow and fruitless, the host counts as silent for a while. Each of its debtors would wait as long.
	slowQuestions, slowQuestion, silenceLasts = 16, 5 * time.Second, time.Minute
)

// silence is a run of such questions. It is safe for concurrent use.
type silence struct {
	mu    sync.Mutex
	count int
	last  time.Time
}

func (s *silence) holds(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.last) >= silenceLasts {
		s.count = 0
	}
	return s.count >= slowQuestions
}

func (s *silence) note(answered bool, began, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if answered {
		s.count = 0
	} else if now.Sub(began) >= slowQuestion {
		s.count, s.last = s.count+1, now
	}
}

// AskOffline is an entries.Ask. It calls no host that is banned or removed. One that only limits our calls is asked again later.
func (r *Repairer) AskOffline(ctx context.Context, id model.HostID, debtor *control.Debtor) bool {
	h, done := r.borrow(id)
	if h == nil {
		return true
	}
	defer done()
	var named model.Head
	if began := time.Now(); !h.calls.silence.holds(began) && h.calls.closedFor(firstTry) < offlinePatience {
		asking, stop := context.WithTimeout(ctx, offlinePatience)
		defer stop()
		// The sender bounds these calls, so none waits for a slot behind others that hang.
		unbounded := semaphore.NewWeighted(2)
		named = h.headOrRev(asking, debtor.DID, func(ctx context.Context, try attempt, request func(context.Context) error) error {
			return h.callBy(ctx, unbounded, unbounded, try, request)
		})
		h.calls.silence.note(named.Rev != 0, began, time.Now())
	}
	return (named.Rev != 0 || !h.calls.isLimited()) && h.standsStill(ctx, debtor, named)
}

// headOrRev is zero if the host gives neither.
func (h *host) headOrRev(ctx context.Context, did string, call func(context.Context, attempt, func(context.Context) error) error) (named model.Head) {
	err := call(ctx, firstTry, func(ctx context.Context) (err error) {
		named.Rev, named.Commit, err = h.config.Outbound.LatestCommit(ctx, h.name, did)
		return err
	})
	if err != nil && !isUnreached(err) {
		_ = call(ctx, firstTry, func(ctx context.Context) error {
			repo, err := h.config.Outbound.RepoStatus(ctx, h.name, did)
			named = model.Head{Rev: repo.Rev}
			return err
		})
	}
	return named
}

// standsStill reports that the host has named no later head than we have. If it has, that is recorded for when the host names none.
func (h *host) standsStill(ctx context.Context, debtor *control.Debtor, named model.Head) bool {
	rev, commit := named.Rev, named.Commit
	account, err := h.account(ctx, debtor.DID)
	switch ourRev, ours := account.Latest(); {
	case err != nil:
	case rev == 0:
		return debtor.Tracked || account.Mark == 0
	case rev == ourRev || !commit.IsZero() && (commit == ours || commit == debtor.Copied.Commit):
		return true
	case rev < ourRev:
		return debtor.Tracked
	default:
		h.recordAhead(ctx, debtor, rev)
	}
	return false
}
