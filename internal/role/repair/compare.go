package repair

import (
	"errors"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
)

// comparison is one pass over a host's list.
type comparison struct {
	*pass
	record model.Host
	began  time.Time
	dated  time.Time // began, by the cluster's clock
	gaveUp bool      // on a page that kept failing, or that had to give way
	// undecided is set if the directory did not answer for an account. The host's next reader must then compare again.
	undecided bool
	reset     bool // the host's stream is known to have lost events

	arrivals  int  // that it has asked about
	askedEach bool // since the host's list has failed
	// departed is a sample of so many departures: accounts that have moved, and that the host still lists as active.
	departed   []string
	departures int

	seed maphash.Seed
	// ours has only accounts that we know at the host, so the host cannot make it grow. It is false for those that are miscounted.
	ours      map[uint64]bool
	differing []entry
	read      time.Time // the last page
	newest    tid.TID   // of the revs listed so far, but for those in the future
}

func (c *comparison) run() {
	defer func() { c.gaveUp = c.gaveUp || c.ctx.Err() != nil }()
	if c.reset && !c.persist(c.awaitStream) {
		return
	}
	whole, failure := c.eachPage("", c.comparePage)
	if errors.Is(failure, errUnlisted) && !c.reset && !c.record.Swept { // a first sweep is for the accounts that we do not know
		failure = nil
	} else if failure != nil {
		c.askedEach = true
		whole, failure = c.askEach()
	}
	if c.gaveUp = failure != nil; c.gaveUp {
		c.locked(func() { c.sweeps.Unfinished(time.Now()) })
	}
	if c.persist(c.markDiffering) && whole {
		c.persist(c.markUnlisted)
	}
	c.locked(func() { c.unread = c.undecided || !whole })
	c.persist(c.recordPartial)
	if c.record.Swept {
		c.persist(func() error { return c.lookUpWeb(c.ctx) })
		c.lookUpAll(c.ctx, c.departed)
	}
}

// awaitStream spares a check of every account that the stream will bring in step, however late it runs.
func (c *comparison) awaitStream() error {
	stream := c.beginWait("", c.newest)
	for evidence := policy.Behind; ; {
		var err error
		if evidence, err = c.awaitEvidence(c.ctx, stream, evidence, mostReread); err != nil || evidence == policy.CaughtUp {
			return err
		}
	}
}

func (c *comparison) comparePage(p *page) bool {
	c.askAboutArrivals(p.entries)
	if slices.ContainsFunc(p.entries, func(e entry) bool { return e.listed.Status.Inactive }) {
		c.locked(func() { c.listsStatuses = true })
	}
	var quiet []entry
	var elsewhere []string
	now, clusterNow := time.Now(), c.config.Control.Now()
	c.read = now
	for i, e := range p.entries {
		c.noteRev(e.listed.Rev, clusterNow)
		switch policy.Compare(&e.ours, e.listed, c.record) {
		case policy.Check:
			c.differing = append(c.differing, e)
		case policy.Note:
			quiet = append(slices.Grow(quiet, len(p.entries)-i), e) // in a first sweep they all are
		case policy.Learn:
			c.startLearning(p.cursor)
		}
		if c.isHome(&e.ours) {
			c.ours[maphash.String(c.seed, e.ours.DID)] = !e.ours.Miscounted
		} else if isResolved(&e.ours) && !e.listed.Status.Inactive {
			elsewhere = append(elsewhere, e.ours.DID)
			c.noteDeparted(&e.ours)
		}
	}
	c.locked(func() { c.catchUp.Named(c.newest, now) })
	c.persist(func() error { return c.lookUpUnfollowed(c.ctx, elsewhere) })
	return c.persist(func() error { return c.noteListed(quiet) }) && (len(c.differing) < min(control.MaxPage, c.freeEntries()) || c.persist(c.markDiffering))
}

func (c *comparison) noteRev(rev tid.TID, now time.Time) {
	if rev.Time().Before(now) {
		c.newest = max(c.newest, rev)
	}
}

func (h *host) isHome(a *model.Account) bool { return a.Identity.Host == h.name }

// markDiffering marks the accounts that differed, unless the stream explains that. On a
// healthy host most do only because they wrote a moment ago, and then a pause is enough.
func (c *comparison) markDiffering() error {
	pause := func() error {
		wait.Sleep(c.ctx, policy.StreamLag)
		return nil
	}
	for _, await := range []func() error{pause, c.awaitStream} {
		if len(c.differing) == 0 {
			break
		}
		if err := await(); err != nil {
			return err
		}
		if err := c.dropExplained(); err != nil {
			return err
		}
	}
	_, unanswered := c.lookUpAll(c.ctx, didsOf(c.differing, c.isHome))
	if slices.ContainsFunc(unanswered, func(did string) bool { return !strings.HasPrefix(did, "did:web:") }) {
		c.undecided = true
		c.locked(func() { c.sweeps.Unfinished(time.Now()) })
	}
	err := c.suspect(didsOf(c.differing, nil), c.differing)
	if err == nil {
		c.differing = nil
	}
	return err
}

func (c *comparison) dropExplained() error {
	current, err := c.refresh(c.differing)
	if err != nil {
		return err
	}
	var left []entry
	for i, e := range current {
		if policy.StillSuspect(&c.differing[i].ours, &e.ours, e.listed, c.record) {
			left = append(left, e)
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
		dids, err := callSparingly(c.host, control.HostedDIDs, &request)
		if err != nil {
			return err
		}
		left := slices.DeleteFunc(slices.Clone(*dids), func(did string) bool { return c.ours[maphash.String(c.seed, did)] })
		if err := c.markAbsent(left); err != nil || len(*dids) < request.Limit {
			return err
		}
		request.After = (*dids)[len(*dids)-1]
	}
}

func (c *comparison) markAbsent(dids []string) error {
	if len(dids) == 0 {
		return nil
	}
	accounts, err := c.readAccounts(dids)
	if err != nil {
		return err
	}
	var missing []string
	var gone, miscounted []entry
	for i := range *accounts {
		a := &(*accounts)[i]
		_, listed := c.ours[maphash.String(c.seed, a.DID)]
		switch {
		case a.Miscounted:
			miscounted = append(miscounted, entry{ours: *a})
		case listed:
		case a.Head.Rev == 0 && a.StatusSeq == 0 && c.dated.Sub(a.Resolved) <= time.Second: // it may have been unknown when its page was read
		case policy.Missing(a):
			missing = append(missing, a.DID)
		case a.Listed.Rev != 0 && a.StatusSeq == 0 && a.Mark == 0:
			gone = append(gone, entry{ours: *a})
		}
	}
	if err := c.noteListed(miscounted); err != nil || len(missing)+len(gone) == 0 || !c.believed() {
		return err
	}
	if err := c.noteListed(gone); err != nil {
		return err
	}
	return c.suspect(missing, nil)
}

func (c *comparison) believed() (believed bool) {
	c.locked(func() { believed = c.sweeps.Believes(len(c.ours) == 0, time.Now()) })
	return believed
}

// suspect has accounts checked. Entries, if given, are theirs.
func (c *comparison) suspect(dids []string, entries []entry) (err error) {
	suspicion := control.Suspicion{Host: c.id, DIDs: dids, Reason: "the host's list of accounts differs from ours"}
	for _, e := range entries {
		suspicion.Listed, suspicion.Age = append(suspicion.Listed, e.listed.Listed()), time.Since(c.read)
	}
	if len(dids) > 0 {
		_, err = control.Call(c.host.ctx, c.config.Control, control.Suspect, &suspicion)
	}
	return err
}
