package repair

import (
	"context"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// maxListPages ends a listing that never does, at ten million accounts.
	maxListPages = 10_000
	// listLookups of a host's unknown accounts are in flight, and each then rests for a tick.
	listLookups       = 16
	mostComparePause  = 10 * time.Minute
	suspicionOfListed = "the host reset its stream, and its list of accounts differs from ours"
)

// listing is what a host's list has shown so far.
type listing struct {
	seed maphash.Seed
	// ours has only accounts that we know at the host, so the host cannot make it grow.
	ours          map[uint64]struct{}
	unimplemented bool
}

// sawEpoch starts a comparison if the host has reset its stream since the last one.
func (h *host) sawEpoch(epoch uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.state.Position.Epoch = max(h.state.Position.Epoch, epoch)
	if h.state.Position.Epoch > h.state.Compared && !h.comparing {
		h.comparing = true
		h.tasks.Go(h.compareEpochs)
	}
}

// compareEpochs pauses ever longer for a host that keeps resetting.
func (h *host) compareEpochs() {
	var resets policy.Spell
	for state, due := h.uncompared(0); due; state, due = h.uncompared(state.Position.Epoch) {
		began := time.Now()
		if !h.compare(state) || !wait.Sleep(h.ctx, max(time.Since(began), resets.Again(time.Now(), mostComparePause))) {
			return
		}
	}
}

// uncompared notes a finished epoch, and reports whether there is a newer one.
func (h *host) uncompared(finished uint32) (model.Host, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.state.Compared = max(h.state.Compared, finished)
	h.comparing = h.state.Position.Epoch > h.state.Compared
	return h.state, h.comparing
}

// compare marks the accounts whose last events the host's stream has lost. It
// fails only if the host is forgotten.
func (h *host) compare(state model.Host) bool {
	ok := h.persist(h.awaitCaughtUp)
	cursor, seen := "", listing{seed: maphash.MakeSeed(), ours: map[uint64]struct{}{}}
	for page := 0; ok && page < maxListPages && (page == 0 || cursor != ""); page++ {
		ok = h.persist(func() (err error) {
			cursor, err = h.comparePage(state, cursor, &seen)
			return err
		}) && wait.Sleep(h.ctx, tick)
	}
	if ok && cursor == "" && !seen.unimplemented {
		ok = h.markUnlisted(&seen)
	}
	return ok && h.persist(func() error {
		_, err := control.Call(h.ctx, h.config.Control, control.Compared, &control.Comparison{Host: h.id, Epoch: state.Position.Epoch})
		return err
	})
}

// persist repeats a step while the host is connected, until it succeeds or the host is forgotten.
func (h *host) persist(step func() error) bool {
	for failing := (policy.Spell{}); ; {
		pause := mostRest
		if h.connected() {
			err := step()
			if err == nil {
				return true
			}
			h.log.Debug("cannot compare a host's accounts yet", "host", h.name, "error", err)
			pause = failing.Again(time.Now(), mostComparePause)
		}
		if !wait.Sleep(h.ctx, pause) {
			return false
		}
	}
}

// awaitCaughtUp spares a check of every account that the backlog will bring in step.
func (h *host) awaitCaughtUp() (err error) {
	now := time.Now()
	for evidence := policy.Behind; err == nil && evidence < policy.CaughtUp; {
		evidence, err = h.awaitEvidence(h.ctx, now, now, evidence, mostReread)
	}
	return err
}

// comparePage returns the cursor to go on from, which after an error is the same.
func (h *host) comparePage(state model.Host, cursor string, seen *listing) (string, error) {
	var (
		listed []outbound.Repo
		next   string
	)
	err := h.call(h.ctx, func(ctx context.Context) (err error) {
		listed, next, err = h.config.Outbound.ListRepos(ctx, h.name, cursor)
		return err
	})
	if isUnimplemented(err) {
		h.log.Warn("a host reset its stream but cannot list its accounts; a lost commit will show at the account's next one", "host", h.name)
		seen.unimplemented = true
		return "", nil
	}
	if err == nil {
		err = h.markDiffering(state, listed, seen)
	}
	if err != nil {
		return cursor, err
	}
	return next, nil
}

func (h *host) markDiffering(state model.Host, listed []outbound.Repo, seen *listing) error {
	listed = slices.DeleteFunc(listed, func(repo outbound.Repo) bool {
		_, err := syntax.ParseDID(repo.DID)
		return err != nil
	})
	dids := make([]string, len(listed))
	for i, repo := range listed {
		dids[i] = repo.DID
	}
	accounts, err := h.accounts(h.ctx, dids...)
	if err != nil {
		return err
	}
	suspicion := control.Suspicion{Host: h.id, Reason: suspicionOfListed}
	var lookups errgroup.Group
	lookups.SetLimit(listLookups)
	for i, repo := range listed {
		if accounts[i].Identity.Host == h.name {
			seen.ours[maphash.String(seen.seed, repo.DID)] = struct{}{}
		}
		if !policy.Suspect(&accounts[i], policy.Answer{Status: repo.Status, Rev: repo.Rev, Commit: repo.Commit}, state) {
			continue
		}
		suspicion.DIDs = append(suspicion.DIDs, repo.DID)
		if accounts[i].Identity.Host != h.name {
			lookups.Go(func() error { return h.introduce(repo.DID) })
		}
	}
	if err := lookups.Wait(); err != nil {
		return err
	}
	return h.suspect(&suspicion)
}

// markUnlisted marks the active accounts that the host's whole list left out,
// since their deletion may be among the lost events.
func (h *host) markUnlisted(seen *listing) (ok bool) {
	request := control.AccountsOfHost{Host: h.id, Limit: control.MaxPage}
	for more := true; more; {
		ok = h.persist(func() error {
			page, err := control.Call(h.ctx, h.config.Control, control.Hosted, &request)
			if err != nil {
				return err
			}
			suspicion := control.Suspicion{Host: h.id, Reason: suspicionOfListed}
			for i := range *page {
				a := &(*page)[i]
				if _, listed := seen.ours[maphash.String(seen.seed, a.DID)]; !listed && policy.Missing(a) {
					suspicion.DIDs = append(suspicion.DIDs, a.DID)
				}
			}
			if err := h.suspect(&suspicion); err != nil {
				return err
			}
			if more = len(*page) == request.Limit; more {
				request.After = (*page)[len(*page)-1].DID
			}
			return nil
		})
		more = more && ok && wait.Sleep(h.ctx, tick)
	}
	return ok
}

func (h *host) suspect(suspicion *control.Suspicion) (err error) {
	if len(suspicion.DIDs) > 0 {
		_, err = control.Call(h.ctx, h.config.Control, control.Suspect, suspicion)
	}
	return err
}

// introduce makes a listed account known to the sequencer. The directory's outage
// fails the page, to be tried again; a did:web that does not answer is left out.
func (h *host) introduce(did string) error {
	_, err := h.lookUp(h.ctx, did)
	if wait.Sleep(h.ctx, tick); strings.HasPrefix(did, "did:web:") {
		return nil
	}
	return err
}
