package accounts

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
)

// judgeStranger refuses an event from a host that the directory does not name.
func (m *Machine) judgeStranger(h *hosts.Row, a open, c *model.Claim) model.Verdict {
	if a.Identity.Exists() && a.Seen.Question == 0 {
		m.note(a, "refused an event from "+h.Name+", which the directory does not name")
	}
	if c.Kind == model.ClaimRefusal {
		if m.mayBeFormerHosts(a, c) {
			m.noteUnheard(a, m.firstRecent(c))
		}
		return model.Noted
	}
	m.noteUnheard(a, c.Head.Rev)
	if c.Head.Rev != 0 {
		m.seekFirstCommit(a)
	}
	return model.WrongHost
}

// seekFirstCommit follows a commit from a former host, which its signature or the audit log shows to be one, or else the present host's answer or a former one's list.
// On a stranger's word it would let anyone fill another host's checks and its count of accounts.
func (m *Machine) seekFirstCommit(a open) {
	if a.Resolved != 0 && !a.hasHead() && !a.Place.Due {
		m.ask(a, "its first commit was on its way when it moved")
		h := m.discoverHost(a)
		if h != nil && a.Place.Home == 0 && a.Move.Since == 0 { // it moved before it had a row
			a.Move.Since = revAt(m.At)
		}
		m.arrive(a, h)
	}
}

// mayBeFormerHosts reports whether to believe the rev of a commit that was refused, unverified, from a host that the directory does not name.
// Once the chain has begun, the refusal must cover the very commit that it builds on, and the identity so new that a move may have come between them.
func (m *Machine) mayBeFormerHosts(a open, c *model.Claim) bool {
	return !a.hasHead() || c.Refuses(a.Told.Unheard) && m.hasNewIdentity(a)
}

func (m *Machine) hasNewIdentity(a open) bool { return m.At.Sub(time.Unix(a.Resolved, 0)) < time.Hour }

// mayBeUnheard reports a rev that consumers could expect. Under a new identity any is, since its host's clock may be wrong.
func (m *Machine) mayBeUnheard(a open, rev tid.TID) bool {
	return m.recent(rev) || rev != 0 && m.hasNewIdentity(a) && m.Reached(model.Version8)
}

// noteUnheard takes a commit that was refused or parked. If the account's chain begins behind it, there is no break to
// show that. The refusal and the first commit can come in either order, since they may be from two hosts.
// Any host can send such a commit, so it only counts where the first commit's own since bears it out.
func (m *Machine) noteUnheard(a open, rev tid.TID) {
	switch unheard := a.Told.Unheard; {
	case a.Resolved == 0 || !m.mayBeUnheard(a, rev):
	case !a.hasHead() && (unheard == 0 || rev < unheard):
		m.change(a).Told.Unheard = rev
	case a.hasHead() && rev <= unheard:
		m.ask(a, "a commit from before its first was refused")
		a.Told.Broken = true
	}
}

// rebuiltSince reports a claim from a later stream than the one in which the chain began. Such a stream may reach further back than that one did.
func (a *account) rebuiltSince(c *model.Claim) bool {
	last := &a.Seen.LastCommit
	return last.Host == c.Host && (last.Epoch < c.Epoch || last.Epoch == c.Epoch && a.Told.Rebuilt)
}

// beginChain reports whether a claim is the account's first, and builds on a commit that was refused.
func (m *Machine) beginChain(a open, c *model.Claim) (broken bool) {
	if told := &a.Told; !a.hasHead() {
		parent := c.Since
		if c.LacksSince() && m.Reached(model.Version8) {
			parent = c.Head.Rev - 1
		}
		broken, told.Unheard = told.Unheard != 0 && told.Unheard <= parent, 0
		broken = broken || m.hosts.ByID(c.Host).MayNotHaveKept(c.Since)
		if m.mayBeUnheard(a, c.Since) {
			told.Unheard = c.Since
		}
	}
	return broken
}

// firstRecent is the rev of a refused claim. If that stands for old commits and for recent ones, it is the lowest that those can have.
func (m *Machine) firstRecent(c *model.Claim) tid.TID {
	if lowest := revAt(m.At.Add(time.Second - model.ReplayWindow)); c.Kind == model.ClaimRefusal && c.Head.Rev != 0 && !m.recent(c.Head.Rev) && c.Refuses(lowest) {
		return lowest
	}
	return c.Head.Rev
}

func (m *Machine) recent(rev tid.TID) bool {
	return rev.Time().After(m.At.Add(-model.ReplayWindow)) || model.IsCounter(rev)
}
