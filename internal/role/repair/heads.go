package repair

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
)

// The reference host neither streams nor lists a repository that is imported into an active account. So it is asked for heads.

// A sweep asks about so many accounts that have moved in within arrivalAge.
const mostArrivals, arrivalAge = 25, 2 * time.Hour

// askAboutArrivals puts the host's answers in place of their entries.
func (c *comparison) askAboutArrivals(entries []entry) {
	for i := range entries {
		e := &entries[i]
		arrived := c.isHome(&e.ours) && e.ours.Moved && c.dated.Sub(e.ours.Resolved) < arrivalAge+c.config.SweepInterval
		if !arrived || e.ours.Mark != 0 || e.listed.Status.Inactive || c.arrivals >= mostArrivals || !wait.Sleep(c.ctx, tick) {
			continue
		}
		c.arrivals++
		head, err := c.askHead(e.ours.DID)
		if err == nil && head.Rev > e.listed.Rev {
			e.listed.Rev, e.listed.Commit = head.Rev, head.Commit
		}
	}
}

func (p *pass) askHead(did string) (head policy.Answer, err error) {
	err = p.call(p.ctx, firstTry, func(ctx context.Context) (err error) {
		head.Rev, head.Commit, err = p.config.Outbound.LatestCommit(ctx, p.name, did)
		return err
	})
	return head, err
}

// startShare follows a sweep. A large host's share can take an hour, so the next sweep does not wait for it.
func (h *host) startShare(state model.Host) {
	h.mu.Lock()
	defer h.mu.Unlock()
	share, due := h.sweeps.BeginShare(int(state.Accounts), time.Now())
	if !due {
		return
	}
	h.tasks.Go(func() {
		c := &comparison{pass: h.newPass(h.sweepRoom), record: state}
		c.routine = true
		defer c.close()
		reached := c.askAboutShare(share)
		h.locked(func() { h.sweeps.EndShare(reached) })
	})
}

// askAboutShare has those accounts checked whose heads are news. It returns the last DID that it has come to, or "" at the end of all.
func (c *comparison) askAboutShare(share policy.Share) (reached string) {
	request := control.AccountsOfHost{Host: c.id, After: share.After, Limit: askedTogether}
	for left := share.Size; left > 0; {
		accounts, err := callSparingly(c.host, control.Hosted, &request)
		if err != nil {
			break
		}
		asked, answered := c.askForHeads(*accounts)
		c.persist(c.markDiffering)
		if len(*accounts) < request.Limit {
			return ""
		}
		request.After = (*accounts)[len(*accounts)-1].DID
		left -= asked
		if asked == askedTogether && answered == 0 { // the host is down, or lacks the method
			break
		}
	}
	return request.After
}

func (c *comparison) askForHeads(accounts []model.Account) (asked, answered int) {
	for _, ours := range accounts {
		if !policy.MayHideHead(&ours) {
			continue
		}
		c.rest(askedPause)
		asked++
		head, err := c.askHead(ours.DID)
		if err != nil {
			continue
		}
		answered++
		if policy.ShowsHiddenHead(&ours, head, c.record) {
			c.differing, c.read = append(c.differing, entry{head, ours}), time.Now()
			c.noteRev(head.Rev, c.config.Control.Now())
		}
	}
	return asked, answered
}
