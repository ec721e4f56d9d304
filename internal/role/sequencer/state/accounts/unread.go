package accounts

import (
	"slices"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
)

// unreadHosts bounds a row, since any host can send an account's commits.
const unreadHosts = 4

// unread is an account's first commit at one host that waited for the directory, and that ingest had no room to set aside
// or no second connection to read. Or it was parked when the account left, or a later claim has overtaken it.
type unread struct {
	At sighting // it has only the host once that has been set back
	// Rev is the highest of all such commits.
	Rev tid.TID
	// TriedBelow is set once the host has been set back for it, to just above the account's head.
	TriedBelow tid.TID
	// BadKey is set if all such commits have failed with that key, and so would again. It needs Version9.
	BadKey sig.Key
	// Shelved is set if all their frames are stored, so that the host need not be set back. It needs Version9.
	Shelved bool
}

func (a *account) hasUnreadOfVersion9() bool {
	return slices.ContainsFunc(a.Unread, func(u unread) bool { return u.BadKey != sig.Key{} || u.Shelved })
}

// unreadAt gives the zero value for a host that has none.
func (a *account) unreadAt(host model.HostID) unread {
	for _, u := range a.Unread {
		if u.At.Host == host {
			return u
		}
	}
	return unread{}
}

// setUnread lets no stranger displace a place at a host that the account has had.
func (m *Machine) setUnread(a open, u unread) {
	rank := func(u unread) int {
		switch h := m.hosts.ByID(u.At.Host); {
		case u.At.Host == a.Place.Home:
			return 0
		case h != nil && a.Earlier.Has(h.Name):
			return 1
		}
		return 2
	}
	all := slices.Insert(slices.DeleteFunc(m.change(a).Unread, func(old unread) bool { return old.At.Host == u.At.Host }), 0, u)
	slices.SortStableFunc(all, func(u, v unread) int { return rank(u) - rank(v) })
	a.Unread = all[:min(len(all), unreadHosts)]
}

// isWanted reports a place that can be read again, and that no relayed commit has passed both in that host's stream and by its rev.
func (m *Machine) isWanted(a open, u unread) bool {
	at, last := u.At, a.Seen.LastCommit
	ahead := u.Rev > a.Told.Head.Rev || last.Host != at.Host || last.Epoch < at.Epoch || last.Epoch == at.Epoch && last.Seq < at.Seq
	h := m.hosts.ByID(at.Host)
	return at.Host != 0 && ahead && (m.canGoBack(h, at.Epoch, at.Seq) || u.Shelved && m.isInStream(h, at.Epoch, at.Seq))
}

// noteUnread keeps the first place.
func (m *Machine) noteUnread(a open, c *model.Claim) {
	u := a.unreadAt(c.Host)
	wanted, badKey := m.isWanted(a, u), sig.Key{}
	if c.Kind == model.ClaimRefusal && m.Reached(model.Version9) && (!wanted || u.BadKey == c.Key) {
		badKey = c.Key
	}
	shelved := m.isOnShelf(c)
	if shelved {
		m.noteLead(a, c)
	} else if u.Shelved && u.At.Seq == 0 { // the shelf has failed, which leaves the host its turn
		u.TriedBelow = 0
	}
	if u.BadKey, u.Shelved = badKey, shelved && (!wanted || u.Shelved); !wanted || c.HostSeq < u.At.Seq {
		u.At = sightingOf(c)
	}
	u.Rev = max(u.Rev, c.Head.Rev, c.Since)
	if a.Resolved != 0 {
		m.setUnread(a, u)
	} else if m.recent(u.Rev) && !shelved {
		m.noteUnkept(c, u.Rev)
	}
}

// noteOvertaking has a claim wait for earlier commits that were refused, since the directory has changed back.
// Ingest will read those again, but may have let the claim go before it knew.
func (m *Machine) noteOvertaking(a open, h *hosts.Row, c *model.Claim) {
	run := m.Aside.Verified(h, a.did, a.Identity.Key)
	if run.LastRev > max(a.Told.Head.Rev, a.Parked.Rev) && c.Kind != model.ClaimRefusal && c.Epoch == run.Epoch && c.HostSeq > run.Through {
		m.noteUnread(a, &model.Claim{DID: a.did, Host: h.ID, Epoch: run.Epoch, HostSeq: run.From, Head: model.Head{Rev: run.LastRev}})
	}
}

// noteUnkept has the host's row stand in for an account that has none.
func (m *Machine) noteUnkept(c *model.Claim, rev tid.TID) {
	h := m.hosts.ByID(c.Host)
	first := h.FirstUnkept()
	if c.HostSeq < first.Cursor || !m.canGoBack(h, first.Epoch, first.Cursor) {
		first = model.StreamPosition{Epoch: c.Epoch, Cursor: c.HostSeq}
	}
	m.hosts.NoteUnkept(h, rev, first)
}

// recallUnkept comes before an account's chain begins behind a rev. If that may be such a commit's, or is on the shelf, it is read again, once.
func (m *Machine) recallUnkept(a open, rev tid.TID) {
	h := m.hosts.ByID(a.Place.Home)
	if h == nil || a.hasHead() || rev == 0 || a.unreadAt(h.ID) != (unread{}) {
		return
	}
	run := m.shelvedRun(h, a.did, 0)
	u := unread{At: sighting{Host: h.ID, Epoch: run.Epoch, Seq: run.From}, Rev: rev, Shelved: run.Rev <= rev && rev <= run.LastRev}
	if first := h.FirstUnkept(); !u.Shelved && (run.Empty() || first.Cursor < run.From) {
		u.At.Epoch, u.At.Seq = first.Epoch, first.Cursor
	}
	if u.Shelved && !m.Aside.Has(h, a.did) || h.MayNotHaveKept(rev) {
		m.setUnread(a, u)
	}
}

// leaveUnread comes before a move drops the parked commits. The account may return, and that allows a new reading.
func (m *Machine) leaveUnread(a open) {
	if a.Parked.Count == 0 || !m.Reached(model.Version7) {
		return
	}
	m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool {
		m.shelve(&p.Claim, p.At)
		m.noteUnread(a, &p.Claim)
		return true
	})
	u := a.unreadAt(a.Place.Home)
	u.TriedBelow = 0
	m.setUnread(a, u)
}

// maySeekUnread allows one reading for each head.
func (m *Machine) maySeekUnread(a open) bool {
	u := a.unreadAt(a.Place.Home)
	return a.Told.Head.Rev >= u.TriedBelow && !a.mustFail(u) && m.isWanted(a, u) || m.isRecalling(a)
}

func (a *account) mustFail(u unread) bool { return u.BadKey != sig.Key{} && u.BadKey == a.Identity.Key }

// overtakesUnread reports a status behind which such commits could not go out.
func (m *Machine) overtakesUnread(a open, status model.Status) bool {
	return status.Inactive && a.flows() && m.maySeekUnread(a) && a.unreadAt(a.Place.Home).Rev > a.Told.Head.Rev
}

// waitsForUnread takes a status from the host's stream. One that would cut off commits which have failed has them read once more,
// since ingest then keeps it behind them while the directory may yet show their key.
func (m *Machine) waitsForUnread(a open, status model.Status) bool {
	if u := a.unreadAt(a.Place.Home); status.Inactive && a.flows() && a.mustFail(u) && u.Rev > a.Told.Head.Rev {
		u.BadKey = sig.Key{}
		m.setUnread(a, u)
	}
	return m.overtakesUnread(a, status) || a.Seen.Hint.Withheld() && m.maySeekUnread(a)
}

// seekSoon needs no check, which the host may not answer. It sets no host back in the middle of a batch.
func (m *Machine) seekSoon(a open) {
	if m.Reached(model.Version9) && !m.isRecalling(a) && !m.recall(a) && !a.awaitsTurn() {
		m.giveTurn(a, turn{a.Place.Home, m.Totals.Now})
	}
}

// seekUnread reports whether the commits will come again: from the shelf, or else since their host is set back, now or at its next turn.
func (m *Machine) seekUnread(a open) bool {
	h := m.hosts.ByID(a.Place.Home)
	switch {
	case m.isRecalling(a):
		m.hosts.Remind(h) // its reader may just have been starting again
		return true
	case m.recall(a):
		return true
	case !m.maySeekUnread(a):
		m.unshelveFailed(a)
		return false
	case m.waitForTurn(a, h):
		return true
	}
	at := a.unreadAt(h.ID).At
	m.noteSought(a, unread{At: sighting{Host: h.ID}})
	m.hosts.GoBackFor(h, at.Seq, 0)
	return true
}

// noteSought takes what is to be left of the place.
func (m *Machine) noteSought(a open, left unread) {
	left.TriedBelow = a.Told.Head.Rev + 1
	m.setUnread(a, left)
	a.Parked.Mislaid.Reread = max(a.Parked.Mislaid.Reread, a.Parked.Rev)
	m.forgetDenied(a)
}
