package accounts

import (
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// A host can write while an account is elsewhere, before a first move as well as a return, and be read only afterwards.
// Such a stray verifies, may chain, may follow an activation, and may bear any date. So all that a host sends is in doubt
// until its stream has passed the move, which only its heads show: see heads.go. That lasts a week at most: see week.go.

// clockError is how far ahead a host's clock may be before its commits are refused. Logs are replayed by it, so it must not change.
const clockError = 5 * time.Minute

// hasMoved also reports an account whose audit log has failed.
func (a *account) hasMoved() bool { return a.Move.Since != 0 || len(a.Earlier) > 0 }

// arriving reports that the host's stream is not known to have passed the account's move. Nothing records where a did:web has been.
func (a open) arriving() bool {
	unread := !a.Move.Named && a.Seen.LastCommit.Host != a.Place.Home
	return a.Move.Returned || unread && (a.hasMoved() || strings.HasPrefix(a.did, "did:web:"))
}

// doubts reports whether a commit must wait for the host's head.
func (a *account) doubts(rev tid.TID) bool {
	return a.needsHead(rev) && (a.Move.Until == 0 || rev <= a.Move.Until)
}

// needsHead reports whether a head of that rev could lift a doubt.
func (a *account) needsHead(rev tid.TID) bool {
	return a.isInDoubt() && rev > max(a.Move.Vouched, a.Told.Head.Rev)
}

// isInDoubt reports that some revs are.
func (a *account) isInDoubt() bool {
	v := &a.Move
	return v.Returned && (v.Until == 0 || v.Until > max(v.Vouched, a.Told.Head.Rev, 1))
}

// screen reports whether a commit or #sync has not been judged a stray before. It may then have to wait.
func (m *Machine) screen(a open, c *model.Claim) bool {
	v, rev := &a.Move, c.Head.Rev
	switch {
	case !m.Reached(model.Version7):
		return !v.disownsByDate(c)
	case v.Denied.Includes(c.Host, c.Epoch, c.HostSeq, rev) && rev > a.Parked.Mislaid.Reread:
		return false
	case !m.Reached(model.Version8):
		m.raiseDoubt7(a, c)
	case rev <= a.Told.Head.Rev, m.outlastsDoubt(a, rev):
	case rev <= max(v.Vouched, v.Confirmed) && m.isLateLink(a, c):
	case rev <= v.Vouched && !m.isParked(a, c): // a head was followed back without it
		m.change(a).Move.doubtAll()
	case rev <= v.Confirmed && !m.isParked(a, c): // it may close the gap before that head, and is in doubt as it is
		m.change(a).Move.Confirmed = 0
	case v.Returned && m.isTimely(a, rev):
		m.change(a).Move.Returned = false
	case v.Returned:
	case m.mayPredateHeads(a, c):
		m.change(a).Move.doubtAll()
	case a.arriving(), rev <= v.Denied.Rev && (c.Kind == model.ClaimSync || !m.chains(a, c)): // a new stream may repeat a stray
		m.change(a).Move.doubtAll()
	}
	return true
}

// mayPredateHeads reports a moved account's commit that a second reading brings from before the heads which ended the doubt.
// Such a reading may begin a new epoch.
func (m *Machine) mayPredateHeads(a open, c *model.Claim) bool {
	last := a.Seen.LastCommit
	sameNumbers := last.Epoch == c.Epoch || a.unreadAt(c.Host).TriedBelow > a.Told.Head.Rev
	return a.hasMoved() && last.Host == c.Host && sameNumbers && c.HostSeq < last.Seq && m.Reached(model.Version9)
}

// isLateLink reports a commit that its host has sent after one which builds on it, and to which a head has led.
// That head leads back to it too. One from earlier in the stream may come with strays, in a second reading.
func (m *Machine) isLateLink(a open, c *model.Claim) (linked bool) {
	m.eachParked(a, c.Head.Rev, func(p *parkedCommit) bool {
		child := &p.Claim
		namesNone := child.LacksSince() && m.Reached(model.Version9)
		linked = p.Led && (child.Since == c.Head.Rev || namesNone) && child.PrevData == c.Head.Root && sightingOf(child).precedes(c)
		return !linked && p.place() == c.Head.Rev
	})
	return linked
}

// isTimely reports an account that nothing shows to have moved, whose first commits a head has confirmed, and whose
// next is dated between its lookup and now. A wait for its second head would cost it commits whenever its host's calls fail.
func (m *Machine) isTimely(a open, rev tid.TID) bool {
	timely := rev >= revAt(time.Unix(a.Resolved, 0)) && rev <= revAt(m.At.Add(model.StreamLag))
	return !a.hasMoved() && a.Move.Named && !a.doubts(a.Parked.Rev) && timely
}

// forgetDenied comes before a second reading, in which valid commits may lie among the strays. All are then judged anew.
func (m *Machine) forgetDenied(a open) {
	switch v := &a.Move; {
	case m.Reached(model.Version8):
		v.Denied = model.Relayed{Rev: v.Denied.Rev}
	case v.Denied.Rev != 0:
		v.Denied, v.Returned, v.Vouched, v.Named = model.Relayed{}, true, 0, false
	}
}

// doubtAll forgets the heads that the host has named.
func (v *move) doubtAll() { v.Returned, v.Named, v.Vouched, v.Confirmed = true, false, 0, 0 }

// doubtsStatus reports a status that may say only that the account was elsewhere.
func (m *Machine) doubtsStatus(a open, c *model.Claim) bool {
	if !m.Reached(model.Version8) {
		return a.doubtsStatus7(c)
	}
	if c.Status.Inactive && a.flows() && a.holdsUpLater() { // if the pause has ended, a head can still let all of them out
		return true
	}
	if !c.Status.Inactive || !a.hasMoved() || m.isLongAfterMove(a, time.UnixMicro(c.Time)) {
		return false
	}
	datedEarlier := c.Time != 0 && revAt(time.UnixMicro(max(c.Time, 0))) < max(a.Move.Since, a.Move.Vouched, a.Told.Head.Rev)
	return a.arriving() || datedEarlier || m.precedesCommit(a, c)
}

// precedesCommit reports an event that stands before a relayed or parked commit in its host's stream, as in a second reading.
func (m *Machine) precedesCommit(a open, c *model.Claim) bool {
	precedes := a.Seen.LastCommit.follows(c)
	m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool {
		precedes = precedes || sightingOf(c).precedes(&p.Claim)
		return !precedes
	})
	return precedes
}

// withholdStatus has the host asked in place of an #account. The host's calls cannot tell a deletion from an account that it lacks, so the status is kept as a hint.
func (m *Machine) withholdStatus(a open, c *model.Claim, why string) {
	if c.Status == a.Seen.Status && !a.Seen.Hint.Withheld() && !m.onlyListShows(a, c.Status) {
		return
	}
	if m.refuse(a, c, why); c.Status.Inactive || a.Seen.Hint.Withheld() {
		a.Seen.Hint = model.Hint{Status: c.Status}
	}
	a.Move.forgetFirstTry(c.Status)
	if c.Time <= 0 || revAt(time.UnixMicro(c.Time)) >= a.Move.Since {
		a.Move.Settling = false // the host's answer need not wait for an activation
	}
}

// onlyListShows reports an inactive status that listRepos has, and that the feed has not told.
func (m *Machine) onlyListShows(a open, status model.Status) bool {
	return status.Inactive && status == a.Told.Status && a.Told.StatusSeq == 0 && m.Reached(model.Version9)
}

// tellConfirmed sends a withheld status that a sweep has found first.
func (m *Machine) tellConfirmed(a open) {
	if a.Seen.Hint.Withheld() && m.onlyListShows(a, a.status()) {
		m.announce(a, a.status())
	}
}

// statusPatience is how long consumers hear nothing of a new status that is withheld.
const statusPatience = 2 * time.Minute

// withholdForATime also sets the time at which consumers are told of the wait. A host that has gone gets no check that could.
func (m *Machine) withholdForATime(a open, c *model.Claim, how circumstances, why string) {
	waited, settling := a.Seen.Hint.Withheld(), a.Move.Settling
	m.withholdStatus(a, c, why)
	due := m.Totals.Now + statusPatience
	urgent := c.Status.Gone() && !how.early && m.Reached(model.Version9) // only its date says that an activation may follow
	if !a.Seen.Hint.Withheld() || waited && a.Move.Settling == settling && (!urgent || due >= a.Seen.HintDue) {
		return
	}
	if a.Move.Settling && !urgent {
		due += model.SettlingIn
	}
	m.schedule(ledger.Withheld, a, due)
	if m.Reached(model.Version8) {
		m.change(a).Seen.HintDue = due
	}
}

// tellOfWithheld takes the accounts whose hosts have neither confirmed nor denied such a status in time.
func (m *Machine) tellOfWithheld() {
	m.eachDue(ledger.Withheld, func(a open) {
		if a.Seen.HintDue > m.Totals.Now { // this timer is an earlier status's
			return
		}
		if a.Seen.HintDue != 0 {
			m.change(a).Seen.HintDue = 0
		}
		m.tellConfirmed(a)
		hint := a.Seen.Hint
		if !hint.Withheld() || !a.flows() || !a.known() && !m.Reached(model.Version9) {
			return
		}
		if m.Reached(model.Version8) && !m.maySeekUnread(a) && !m.wroteSinceNotice(a) {
			m.setStatus(a, model.Absent, 0) // which has consumers hide the account, and not purge it
			a.Seen.Hint = hint              // for when its host answers
		} else {
			m.stall(m.change(a))
		}
		m.settle(a)
	})
}

// wroteSinceNotice reports a commit that follows the account's last #identity or #account in its host's stream.
func (m *Machine) wroteSinceNotice(a open) bool {
	notice, commit := a.Seen.LastNotice, a.Seen.LastCommit
	wrote := commit.Host == notice.Host && commit.Epoch == notice.Epoch && commit.Seq > notice.Seq
	m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool {
		wrote = wrote || notice.precedes(&p.Claim)
		return !wrote
	})
	return wrote
}
