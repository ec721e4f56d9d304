package repair

import (
	"context"
	"hash/maphash"
	"slices"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// maxListPages ends a listing that never does, at ten million accounts.
	maxListPages = 10_000
	// A list ends after so many empty pages in a row, since some hosts give a new cursor for ever.
	maxEmptyPages = 20
	// listedPause for each account makes two full pages a second, a fifth of what the reference host allows.
	listedPause      = 500 * time.Microsecond
	busyPauses       = 20
	mostComparePause = 10 * time.Minute
	// pagePatience is how long a page may fail before the accounts are asked about one by one.
	pagePatience = 30 * time.Second
	// limitPatience takes its place if the host asks for pauses. It is twice the longest.
	limitPatience = 2 * time.Hour
)

// sweepIfDue starts to compare the host's list with ours, if it has reset its stream or its turn has come.
func (h *host) sweepIfDue(progress model.StreamProgress, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	// A reader that is evicted goes back, and may use the same epochs again.
	h.state.Position.Epoch, h.state.Compared = progress.Epoch, min(h.state.Compared, progress.Epoch)
	h.sweeps.Observe(progress, now)
	switch {
	case h.sweeping || !progress.Connected && !h.outage.answers:
	case h.state.Position.Epoch > h.state.Compared, h.sweeps.Due(now) && h.sweepStarts.AllowN(now, 1):
		h.sweeping = true
		state := h.state // it goes on the heap, so only a host that is due may pay for it
		h.tasks.Go(func() { h.sweep(state) })
	}
}

// sweep marks the accounts whose last events the host's stream has left out.
func (h *host) sweep(state model.Host) {
	p := h.newPass(h.sweepRoom)
	c := &comparison{pass: p, record: state, began: time.Now(), dated: h.config.Control.Now(), reset: state.Position.Epoch > state.Compared}
	c.seed, c.ours = maphash.MakeSeed(), map[uint64]bool{}
	p.routine = !c.reset
	c.run()
	if p.close() {
		h.locked(func() { h.sweeps.Unfinished(time.Now()) })
	}
	if h.ctx.Err() != nil {
		return
	}
	record := func() error {
		if progress, _ := h.config.Streams().Progress(h.id); !progress.HasSettled(state.Position.Epoch) || c.undecided && state.Position.Epoch > 0 {
			return nil // the next reader compares again
		}
		_, err := control.Call(h.ctx, h.config.Control, control.Compared, &control.Comparison{Host: h.id, Epoch: state.Position.Epoch})
		return err
	}
	if c.gaveUp {
		state.Position.Epoch = state.Compared // a reset is still to be made up for
	} else if isOurs := state.Swept && c.reset || !state.Swept && !h.leaveToLearner(record); isOurs && !h.persist(record) {
		return
	}
	h.metrics.sweeps.Inc()
	if state.Swept && !c.reset && !c.askedEach {
		h.startShare(state)
	}
	h.locked(func() { h.sweeps.Ended(c.began, time.Now()) })
	if !c.gaveUp {
		h.unswept = policy.Spell{}
	}
	if c.reset { // a host may keep resetting, or keep failing
		wait.Sleep(h.ctx, max(min(time.Since(c.began), mostComparePause), h.unswept.Again(time.Now(), mostComparePause)))
	}
	h.locked(func() { h.state.Compared, h.sweeping = max(h.state.Compared, state.Position.Epoch), false })
}

// persist repeats a step while the host is reachable, until it succeeds or the host is forgotten.
func (h *host) persist(step func() error) bool { return h.persistUntil(h.ctx, step) }

func (p *pass) persist(step func() error) bool { return p.persistUntil(p.ctx, step) }

func (h *host) persistUntil(ctx context.Context, step func() error) bool {
	for failing := (policy.Spell{}); ctx.Err() == nil; {
		pause := mostRest
		if h.reachable() {
			err := step()
			if err == nil {
				return true
			}
			h.log.Debug("cannot compare a host's accounts yet", "host", h.name, "error", err)
			pause = failing.Again(time.Now(), mostComparePause)
		}
		wait.Sleep(ctx, pause)
	}
	return false
}

// entry is an account as a host lists it, beside what we have of it.
type entry struct {
	listed policy.Answer
	ours   model.Account
}

// page is part of a host's list.
type page struct {
	entries []entry
	cursor  string
}

// waitsForPage is patient with a host that asks for a pause: any other request would only spend its quota.
func waitsForPage(err error, waited time.Duration) bool {
	return err != nil && (waited < pagePatience || waited < limitPatience && outbound.RetryAfter(err) > 0)
}

// eachPage visits the host's list from a cursor until visit returns false, and reports whether it reached the end.
// It gives up, with the cause, on a page that keeps failing, which is then h.failed. That page gets only one more try at a time.
func (h *pass) eachPage(cursor string, visit func(*page) bool) (whole bool, failure error) {
	defer h.leave()
	empty := 0
	for range maxListPages {
		var repos []outbound.Repo
		var next string
		began := time.Now()
		if h.failed != nil {
			began, h.failed = began.Add(-pagePatience), nil
		}
		read := func() (err error) {
			repos, next, err = h.readPage(cursor)
			if isRefused(err) {
				failure = errUnlisted
			} else if waitsForPage(err, time.Since(began)) {
				return err
			} else {
				failure = err
			}
			return nil
		}
		if !h.persist(read) || failure != nil || !h.visitInParts(cursor, repos, visit) {
			if failure != nil {
				h.failed = &cursor
			}
			return false, failure
		}
		h.leave()
		listed := len(repos)
		repos, empty = nil, empty+1
		if listed > 0 {
			empty = 0
		}
		if cursor = next; cursor == "" || empty == maxEmptyPages {
			return true, nil
		}
		h.rest(max(tick, time.Duration(listed)*listedPause))
	}
	return false, nil
}

// rest lasts longer while the node works off a backlog, which a sweep would slow down and then have to wait for.
func (h *pass) rest(pause time.Duration) {
	for range busyPauses {
		if !wait.Sleep(h.ctx, pause) || !h.routine || h.config.Busy == nil || !h.config.Busy() {
			return
		}
	}
}

// readPage returns a page that has its memory. One that must wait for that is dropped, and read again.
func (h *pass) readPage(cursor string) ([]outbound.Repo, string, error) {
	for {
		repos, next, err := h.fetchPage(cursor)
		if err != nil {
			h.leave()
			return nil, "", err
		}
		cost := pageCost(repos, control.MaxPage, h.freeEntries())
		if h.hold(cost) {
			return repos, next, nil
		}
		if err := h.await(cost); err != nil {
			return nil, "", err
		}
	}
}

// fetchPage leaves out the entries that name no account, and their memory.
func (h *pass) fetchPage(cursor string) (repos []outbound.Repo, next string, err error) {
	err = h.call(h.ctx, firstTry, func(ctx context.Context) (err error) {
		repos, next, err = h.config.Outbound.ListRepos(ctx, h.name, cursor)
		return err
	})
	return append([]outbound.Repo(nil), slices.DeleteFunc(repos, func(repo outbound.Repo) bool {
		_, invalid := syntax.ParseDID(repo.DID)
		return invalid != nil
	})...), next, err
}

// visitInParts takes a page of the usual size at a time, however long the host has made its own, since an entry takes far more memory.
func (h *pass) visitInParts(cursor string, repos []outbound.Repo, visit func(*page) bool) bool {
	for some := range slices.Chunk(repos, control.MaxPage) {
		p, listed := &page{cursor: cursor}, make([]entry, len(some))
		for i, repo := range some {
			listed[i] = entry{answerOf(repo), model.Account{DID: repo.DID}}
		}
		refresh := func() (err error) {
			p.entries, err = h.refresh(listed)
			return err
		}
		if !h.persist(refresh) || !visit(p) {
			return false
		}
	}
	return true
}

// refresh returns entries with what we have of them now. It asks for a page at a time.
func (h *host) refresh(entries []entry) ([]entry, error) {
	current := slices.Grow([]entry(nil), len(entries))
	for some := range slices.Chunk(entries, control.MaxPage) {
		accounts, err := h.readAccounts(didsOf(some, nil))
		if err != nil {
			return nil, err
		}
		for i, ours := range *accounts {
			current = append(current, entry{some[i].listed, ours})
		}
	}
	return current, nil
}

// didsOf leaves out the accounts that are to be skipped, if that is set.
func didsOf(entries []entry, skip func(*model.Account) bool) (dids []string) {
	for i := range entries {
		if ours := &entries[i].ours; skip == nil || !skip(ours) {
			dids = append(dids, ours.DID)
		}
	}
	return dids
}
