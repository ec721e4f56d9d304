package accounts

import (
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// A host can write while an account is elsewhere, before a first move as well as a return, and be read only afterwards.
// An event that may be from then waits for the host's word. Its date can raise that doubt, and never settles it.
// These are the rules from Version7 on.

// clockError is how far ahead a host's clock may be before its commits are refused. Logs are replayed by it, so it must not change.
const clockError = 5 * time.Minute

// activationLead is how much earlier than the move its announcement may be dated: by a slow clock, or since it causes the lookup that shows an undated move.
const activationLead = 10 * time.Second

// activated reports that the host has announced the account as active since the move.
func (v *move) activated() bool {
	at := v.Activation.At
	return at >= v.Since || at > v.Left && v.Since.Time().Sub(at.Time()) <= activationLead
}

// follows reports an event from before it, which a second reading brings afterwards.
func (a activation) follows(c *model.Claim, date tid.TID) bool {
	return c.HostSeq < a.Seq && date < a.At
}

// After so many quick moves, a fast clock could date an earlier stay's announcement after the last one.
const restless = 2

func (v *move) isRestless() bool { return v.Returned && v.Hops >= restless }

// hopsAfter is move.Hops after so many further moves that are heard of at once.
func (m *Machine) hopsAfter(last *move, moves uint8) uint8 {
	switch {
	case !m.Reached(model.Version7):
		return 0
	case m.At.Sub(last.Since.Time()) < clockError && (last.Hops > 0 || !last.activated()):
		return min(last.Hops+moves, restless)
	}
	return moves - 1
}

// announces reports a rev that has come after such an announcement.
func (v *move) announces(rev tid.TID) bool {
	return v.activated() && v.Activation.From != 0 && rev >= v.Activation.From
}

// sureFrom is the lowest rev that cannot be from before the move.
func (v *move) sureFrom() tid.TID {
	if v.activated() {
		return v.afterActivation(v.Since)
	}
	return v.beyondClockError()
}

// keptFrom is the lowest rev that is kept where the host's head shows nothing. An undated first move may lie anywhere
// in a backlog, so the host's last activation stands for it.
func (v *move) keptFrom() tid.TID {
	if !v.Dated && v.Activation.At != 0 && (v.Left == 0 || v.activated()) {
		return v.afterActivation(0)
	}
	return v.sureFrom()
}

func (v *move) beyondClockError() tid.TID { return revAt(v.Since.Time().Add(clockError)) }

func (v *move) afterActivation(least tid.TID) tid.TID {
	return min(v.beyondClockError(), max(least, v.Activation.From))
}

// keepActivation notes the first activation since the move, or of a restless account the last. One that is dated well into the future shows only a fast clock.
func (m *Machine) keepActivation(a open, c *model.Claim) {
	v, at := &a.Move, time.UnixMicro(c.Activated())
	if c.Activated() > 0 && (!v.activated() || v.isRestless() && revAt(at) > v.Activation.At) && at.Before(m.At.Add(activationLead)) {
		m.change(a).Move.Activation = activation{revAt(at), max(a.Parked.Rev, a.Move.Denied.Rev) + 1, c.HostSeq}
	}
}

// arriving reports that the host's stream has not been seen to pass the account's move.
func (a *account) arriving() bool {
	return a.Move.Returned || a.Move.Since != 0 && a.Seen.LastCommit.Host != a.Place.Home
}

// raiseDoubt has a new commit or #sync wait for the host's head, if it may be from before the move.
func (m *Machine) raiseDoubt(a open, c *model.Claim) {
	v, rev := &a.Move, c.Head.Rev
	if v.Activation.follows(c, rev) && rev >= v.Activation.From {
		m.change(a).Move.Activation.From = rev + 1
	}
	switch {
	case v.Since == 0 && v.Vouched == 0 && !a.hasHead() && strings.HasPrefix(a.did, "did:web:"): // nothing records a site's past
		m.change(a)
		v.Returned = true
	case v.Since == 0 || rev >= v.sureFrom() || rev <= a.Told.Head.Rev:
	case rev < v.Vouched && !m.isParked(a, c): // the head was followed back without it
		m.change(a)
		v.Returned, v.Vouched, v.Named = true, 0, false
	case a.arriving() && !v.Returned && v.Vouched <= max(a.Told.Head.Rev, a.Told.Listed.Rev, 1):
		m.change(a)
		v.Returned, v.Vouched = true, 0
	}
}

// maxJudgedAgain keeps a host from having thousands of parked commits read for each of its events.
const maxJudgedAgain = 64

// vouchBySureCommit is for when the parked commits can wait no longer for the host's word. One from after the move does as well as a head.
// With none, and no head that was Confirmed, they stay in doubt.
func (m *Machine) vouchBySureCommit(a open, search *model.Search, waits func(open, *history) bool) {
	head := a.Parked.Rev
	if head < a.Move.keptFrom() {
		head = a.Move.Confirmed
	}
	m.vouchBy(a, head, search, waits)
}

// vouchBy judges the parked commits by a head. The doubt ends only if the highest of them is sure.
func (m *Machine) vouchBy(a open, head tid.TID, search *model.Search, waits func(open, *history) bool) {
	v := &a.Move
	if !a.doubts(head) || v.JudgedMany {
		return
	}
	sure := a.Parked.Rev >= v.keptFrom()
	if h := m.followBack(m.change(a), word{head: model.Head{Rev: head}, search: search}); !waits(a, &h) {
		m.dropStrays(a, h)
		v.Returned, v.Vouched = !sure, head
	}
	v.JudgedMany = a.Parked.Count > maxJudgedAgain
}

// syncNamesHead reports that nothing else vouches for the highest parked rev, which is dated after the move,
// and that a #sync of it has followed the activation. The reference host sends one with each.
func (m *Machine) syncNamesHead(a open) (names bool) {
	v, rev := &a.Move, a.Parked.Sync
	if rev != a.Parked.Rev || rev < v.Since || rev >= v.keptFrom() || v.Confirmed != 0 || !v.activated() {
		return false
	}
	m.eachParked(a, rev-1, func(p *parkedCommit) bool {
		c := &p.Claim
		names = c.Kind == model.ClaimSync && c.Head.Rev == rev && a.Seen.LastNotice.sameStream(c) && c.HostSeq > v.Activation.Seq
		return !names && p.place() < rev
	})
	return names
}

// doubtsStatus reports a status that may say only that the account was elsewhere.
func (a *account) doubtsStatus(c *model.Claim) bool {
	v, date := &a.Move, revAt(time.UnixMicro(max(c.Time, 0)))
	final := c.Status.Gone() || a.doubts(a.Parked.Rev) // it would have consumers purge the account, or let out commits in doubt
	if v.Returned && v.Left != 0 && v.Since == 0 {     // it may have moved at any time up to its lookup
		age := date.Time().Sub(time.Unix(a.Resolved+1, 0))
		return c.Status.Inactive && (age < 0 || age < clockError && final)
	}
	announced := v.activated() && !v.Activation.follows(c, date) && (!final || !v.isRestless())
	return c.Status.Inactive && (c.Time != 0 && date < v.Since || a.arriving() && !announced && date < v.beyondClockError())
}

// withholdStatus has the host asked in place of an #account. The host's calls cannot tell a deletion from an account that it lacks, so the status is kept as a hint.
func (m *Machine) withholdStatus(a open, c *model.Claim, why string) {
	if c.Status == a.Seen.Status && !a.Seen.Hint.Withheld() {
		return
	}
	if m.refuse(a, c, why); c.Status.Inactive || a.Seen.Hint.Withheld() {
		a.Seen.Hint = model.Hint{Status: c.Status}
	}
	if c.Status.Gone() && !a.Move.activated() { // that activation may have been of a first try
		a.Move.Activation = activation{}
	}
	if c.Time <= 0 || revAt(time.UnixMicro(c.Time)) >= a.Move.Since {
		a.Move.Settling = false // the host's answer need not wait for an activation
	}
}

// statusPatience is how long consumers hear nothing of a new status that is withheld.
const statusPatience = 2 * time.Minute

// withholdForATime also sets the time at which consumers are told of the wait. A host that has gone gets no check that could.
func (m *Machine) withholdForATime(a open, c *model.Claim, why string) {
	waited, settling := a.Seen.Hint.Withheld(), a.Move.Settling
	if m.withholdStatus(a, c, why); !a.Seen.Hint.Withheld() || waited && a.Move.Settling == settling {
		return
	}
	due := m.Totals.Now + statusPatience
	if a.Move.Settling {
		due += model.SettlingIn
	}
	m.schedule(ledger.Withheld, a, due)
}

// tellOfWithheld calls those accounts desynchronized whose hosts have neither confirmed nor denied such a status in time.
func (m *Machine) tellOfWithheld() {
	m.eachDue(ledger.Withheld, func(a open) {
		if a.Seen.Hint.Withheld() && a.flows() && a.known() {
			m.stall(m.change(a))
			m.settle(a)
		}
	})
}
