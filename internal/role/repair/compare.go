package repair

import (
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
)

const listDiffers = "the host's list of accounts differs from ours"

// comparison is one pass over a host's list.
type comparison struct {
	*host
	record model.Host
	began  time.Time
	reset  bool // the host's stream is known to have lost events

	seed maphash.Seed
	// ours has only accounts that we know at the host, so the host cannot make it grow.
	ours      map[uint64]struct{}
	differing page
}

// run fails only if the host is forgotten.
func (c *comparison) run() bool {
	if c.reset && !c.persist(c.awaitCaughtUp) {
		return false
	}
	whole := c.eachPage("", c.comparePage)
	if c.persist(c.markDiffering) && whole {
		c.persist(c.markUnlisted)
	}
	return c.ctx.Err() == nil
}

// awaitCaughtUp spares a check of every account that the backlog will bring in step.
func (c *comparison) awaitCaughtUp() (err error) {
	now := time.Now()
	for evidence := policy.Behind; err == nil && evidence < policy.CaughtUp; {
		evidence, err = c.awaitEvidence(c.ctx, now, now, evidence, mostReread)
	}
	return err
}

func (c *comparison) comparePage(p *page) bool {
	var quiet []outbound.Repo
	for i, repo := range p.repos {
		a := &p.accounts[i]
		switch {
		case policy.Suspect(a, answerOf(repo), c.record):
			c.differing.repos, c.differing.accounts = append(c.differing.repos, repo), append(c.differing.accounts, *a)
		case !policy.Unnoted(a, answerOf(repo)):
		case a.Identity.Host == c.name:
			quiet, a.Listed = append(quiet, repo), answerOf(repo).Listed()
		case a.Resolved.IsZero():
			c.startLearning(p.cursor)
		}
		if a.Identity.Host == c.name {
			c.ours[maphash.String(c.seed, repo.DID)] = struct{}{}
		}
	}
	return c.persist(func() error { return c.noteListed(quiet) }) && (len(c.differing.repos) < control.MaxPage || c.persist(c.markDiffering))
}

// markDiffering marks the accounts that differed, unless the stream explains that. On a
// healthy host most do only because they wrote a moment ago, and then no probe is needed.
func (c *comparison) markDiffering() error {
	pause := func() error {
		wait.Sleep(c.ctx, policy.StreamLag)
		return nil
	}
	for _, await := range []func() error{pause, c.awaitCaughtUp} {
		if c.reset || len(c.differing.repos) == 0 {
			break
		}
		if err := await(); err != nil {
			return err
		}
		if err := c.dropExplained(); err != nil {
			return err
		}
	}
	var dids, strangers []string
	for i, repo := range c.differing.repos {
		dids = append(dids, repo.DID)
		if c.differing.accounts[i].Identity.Host != c.name {
			strangers = append(strangers, repo.DID)
		}
	}
	_, unanswered := c.lookUpAll(strangers)
	if slices.ContainsFunc(unanswered, func(did string) bool { return !strings.HasPrefix(did, "did:web:") }) {
		c.plan(func(s *policy.Sweeps) { s.Unfinished(time.Now()) })
	}
	err := c.suspect(dids)
	if err == nil {
		c.differing = page{}
	}
	return err
}

func (c *comparison) dropExplained() error {
	current, err := c.accountsOf(c.differing.repos)
	if err != nil {
		return err
	}
	var left page
	for i, repo := range c.differing.repos {
		if policy.StillSuspect(&c.differing.accounts[i], &current[i], answerOf(repo), c.record) {
			left.repos, left.accounts = append(left.repos, repo), append(left.accounts, current[i])
		}
	}
	c.differing = left
	return nil
}

// markUnlisted marks the active accounts that the host's whole list left out,
// since their deletion may be among the lost events.
func (c *comparison) markUnlisted() error {
	if len(c.ours) > 0 {
		c.believed()
	}
	for request := (control.AccountsOfHost{Host: c.id, Limit: control.MaxPage}); ; {
		hosted, err := callSparingly(c.host, control.Hosted, &request)
		if err != nil {
			return err
		}
		if err := c.markAbsent(*hosted); err != nil || len(*hosted) < request.Limit {
			return err
		}
		request.After = (*hosted)[len(*hosted)-1].DID
	}
}

func (c *comparison) markAbsent(hosted []model.Account) error {
	var missing []string
	var gone, miscounted []outbound.Repo
	for i := range hosted {
		a := &hosted[i]
		_, listed := c.ours[maphash.String(c.seed, a.DID)]
		switch {
		case a.Miscounted:
			miscounted = append(miscounted, outbound.Repo{DID: a.DID})
		case listed:
		case policy.Missing(a):
			missing = append(missing, a.DID)
		case a.Listed.Rev != 0 && c.began.Sub(a.Resolved) > time.Second: // or it was unknown when its page was read
			gone = append(gone, outbound.Repo{DID: a.DID})
		}
	}
	if err := c.noteListed(miscounted); err != nil || len(missing)+len(gone) == 0 || !c.believed() {
		return err
	}
	if err := c.noteListed(gone); err != nil {
		return err
	}
	return c.suspect(missing)
}

func (c *comparison) believed() (believed bool) {
	c.plan(func(s *policy.Sweeps) { believed = s.Believes(len(c.ours) == 0, time.Now()) })
	return believed
}

func (h *host) suspect(dids []string) (err error) {
	if len(dids) > 0 {
		_, err = control.Call(h.ctx, h.config.Control, control.Suspect, &control.Suspicion{Host: h.id, DIDs: dids, Reason: listDiffers})
	}
	return err
}

func answerOf(repo outbound.Repo) policy.Answer {
	return policy.Answer{Status: policy.Plain(repo.Status), Rev: repo.Rev, Commit: repo.Commit}
}

// accountsOf reads a page at a time, however long the host has made its own.
func (h *host) accountsOf(repos []outbound.Repo) (all []model.Account, err error) {
	for some := range slices.Chunk(repos, control.MaxPage) {
		dids := make([]string, len(some))
		for i, repo := range some {
			dids[i] = repo.DID
		}
		accounts, err := callSparingly(h, control.Accounts, &dids)
		if err != nil {
			return nil, err
		}
		all = append(all, *accounts...)
	}
	return all, nil
}
