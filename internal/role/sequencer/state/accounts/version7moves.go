package accounts

import (
	"cmp"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Before Version8, a date, an activation or a search of the export could vouch for what a host sent after a move.
// The rules in this file and in version7lineage.go serve only logs of Version6 and Version7.

// datedMove is the part of a move that only those rules read.
type datedMove struct {
	// Left is when the account left the host to which it has returned. FormerLeft is when it left its Former one.
	Left, FormerLeft tid.TID
	// Tie is how far beyond Since a rev may still be from the millisecond of a return. It is not set from Version7 on.
	Tie tid.TID
	// Activation is the first that is dated after the move, or else the last.
	Activation activation
	// JudgedMany says that the host's own events have had over maxJudgedAgain parked commits judged since the last check.
	JudgedMany bool
	// Unplaced says that a head has left commits unplaced, so that the next must come with a search.
	Unplaced bool
	// Hops counts, up to restless, the quick moves since a stay whose announcement was not read. It needs Version7.
	Hops uint8
}

// activation is a host's announcement of an account as active: its date, and the lowest rev that did not come before it.
type activation struct {
	At, From tid.TID
	Seq      int64 // it needs Version7
}

// dateDeparture follows a change of host, given the move before it.
func (m *Machine) dateDeparture(a open, last *move, returnsToFormer bool) {
	if m.Reached(model.Version8) {
		return
	}
	v := &a.Move
	v.FormerLeft, v.Left, v.Hops = cmp.Or(last.FormerLeft, last.Since), a.openAbsence(last), m.hopsAfter(last, 1)
	if v.Returned && returnsToFormer {
		m.dateAbsence(a, v.FormerLeft)
	} else if v.Returned {
		m.dateAbsence(a, 1) // its departure is not kept
	}
	if cmp.Or(a.Place.Home, last.Tombstoned) != 0 && !a.Place.Held {
		v.FormerLeft = 0
	}
}

// dateAbsence goes with a return, before that has its date.
func (m *Machine) dateAbsence(a open, left tid.TID) {
	if m.Reached(model.Version8) {
		return
	}
	if earlier := a.openAbsence(&a.Move); earlier != 0 {
		left = min(earlier, cmp.Or(left, earlier))
	}
	a.Move.Left = cmp.Or(left, 1)
}

// openAbsence is the start of an earlier absence whose commits may yet come, or 0. It then counts as a part of the next.
func (a *account) openAbsence(v *move) tid.TID {
	if a.Told.Head.Rev < v.back() {
		return v.Left
	}
	return 0
}

// dateVisit goes with a return that the change feed has folded into one change, before that has its date.
func (m *Machine) dateVisit(a open, c *fullChange) {
	if m.Reached(model.Version8) {
		return
	}
	m.dateAbsence(a, revAtMilli(c.first.Left(c.Identity.Host)))
	a.Move.FormerLeft = cmp.Or(a.Move.FormerLeft, a.Move.Since)
	a.Move.Hops = m.hopsAfter(&a.Move, 2)
}

// noteHowItLeft keeps the dates and keys of a change's departures.
func (m *Machine) noteHowItLeft(a open, c *fullChange, was model.Identity, moved bool) {
	if m.Reached(model.Version8) {
		return
	}
	if c.first.From > 0 && (moved || !c.repeats) { // it may have left before the last of the moves
		left := was.Host
		if former := m.hosts.ByID(a.Move.Former); former != nil {
			left = former.Name
		}
		a.Move.FormerLeft = min(cmp.Or(a.Move.FormerLeft, a.Move.Since), revAtMilli(c.first.Left(left)))
	}
	if (moved || c.wasAway && !c.repeats) && was.Exists() {
		a.LeftKeys = a.LeftKeys.With(string(was.Key[:]))
	}
	a.LeftKeys = a.LeftKeys.Then(c.first.Keys)
}

// datePast keeps them for a first lookup, before a return has its date.
func (m *Machine) datePast(a open, past *model.Past, returns bool) {
	if m.Reached(model.Version8) {
		return
	}
	a.LeftKeys = past.Keys.Then(a.LeftKeys)
	left := revAtMilli(past.Left)
	if a.Move.Former == 0 && len(past.Hosts) > 0 {
		a.Move.FormerLeft = cmp.Or(left, 1)
	}
	if returns {
		m.dateAbsence(a, left)
	}
}

// presumeActivation is for a move that nothing shows, and that no host therefore announces.
func (m *Machine) presumeActivation(a open) {
	if !m.Reached(model.Version8) {
		a.Move.Activation = activation{At: a.Move.Since}
	}
}

func (v *move) afterReturn() bool { return v.Returned || v.Vouched != 0 }

// noteActivation takes any event of the account's host.
func (m *Machine) noteActivation(a open, c *model.Claim) {
	switch {
	case m.Reached(model.Version8):
	case m.Reached(model.Version7):
		m.keepActivation(a, c)
	default:
		m.endTieAt(a, c)
	}
}

// forgetFirstTry takes a status that is withheld. An activation before a deletion may have been of a first try.
func (v *move) forgetFirstTry(withheld model.Status) {
	if withheld.Gone() && !v.activated() {
		v.Activation = activation{}
	}
}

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

// arriving7 reports that the host's stream has not been seen to pass the account's move.
func (a *account) arriving7() bool {
	return a.Move.Returned || a.Move.Since != 0 && a.Seen.LastCommit.Host != a.Place.Home
}

// raiseDoubt7 has a new commit or #sync wait for the host's head, if it may be from before the move.
func (m *Machine) raiseDoubt7(a open, c *model.Claim) {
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
	case a.arriving7() && !v.Returned && v.Vouched <= max(a.Told.Head.Rev, a.Told.Listed.Rev, 1):
		m.change(a)
		v.Returned, v.Vouched = true, 0
	}
}

// maxJudgedAgain keeps a host from having thousands of parked commits read for each of its events.
const maxJudgedAgain = 64

// vouchBySureCommit is for when the parked commits can wait no longer for the host's word. One from after the move does as well as a head.
// With none, and no head that was Confirmed, they stay in doubt.
func (m *Machine) vouchBySureCommit(a open, search *model.Search, waits func(open, *lineage7) bool) {
	head := a.Parked.Rev
	if head < a.Move.keptFrom() {
		head = a.Move.Confirmed
	}
	m.vouchBy(a, head, search, waits)
}

// vouchBy judges the parked commits by a head. The doubt ends only if the highest of them is sure.
func (m *Machine) vouchBy(a open, head tid.TID, search *model.Search, waits func(open, *lineage7) bool) {
	v := &a.Move
	if !a.doubts(head) || v.JudgedMany {
		return
	}
	sure := a.Parked.Rev >= v.keptFrom()
	if h := m.followBack7(m.change(a), word{head: model.Head{Rev: head}, search: search}); !waits(a, &h) {
		m.dropStrays7(a, h)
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

// doubtsStatus7 reports a status that may say only that the account was elsewhere.
func (a *account) doubtsStatus7(c *model.Claim) bool {
	v, date := &a.Move, revAt(time.UnixMicro(max(c.Time, 0)))
	final := c.Status.Gone() || a.doubts(a.Parked.Rev) // it would have consumers purge the account, or let out commits in doubt
	if v.Returned && v.Left != 0 && v.Since == 0 {     // it may have moved at any time up to its lookup
		age := date.Time().Sub(time.Unix(a.Resolved+1, 0))
		return c.Status.Inactive && (age < 0 || age < clockError && final)
	}
	announced := v.activated() && !v.Activation.follows(c, date) && (!final || !v.isRestless())
	return c.Status.Inactive && (c.Time != 0 && date < v.Since || a.arriving7() && !announced && date < v.beyondClockError())
}

// judgeWithoutHead7 is for when the host can name no head for the commits that are in doubt, and they can wait no longer.
func (m *Machine) judgeWithoutHead7(a open) {
	switch {
	case !m.Reached(model.Version7):
		m.judgeByDate(a, 0)
	case m.syncNamesHead(a): // it drops no commit that a search may yet place
		m.vouchBy(a, a.Parked.Sync, nil, func(_ open, h *lineage7) bool { return h.unplaced != 0 })
	default:
		m.vouchBySureCommit(a, nil, func(a open, h *lineage7) bool { return h.unplaced != 0 && m.awaitsReading(a) })
	}
}

// judgeForResync7 judges the commits that are in doubt, and reports whether the resync may go on.
func (m *Machine) judgeForResync7(a open, f *model.Finding) bool {
	switch a.Move.Unplaced = false; {
	case f.Frame != nil:
		if a.doubts(f.Head.Rev) {
			m.vouch7(a, f)
		}
	case !m.Reached(model.Version7):
		m.judgeByDate(a, 0)
	default:
		m.vouchBySureCommit(a, f.Search, m.awaitsEvidence)
		if a.doubts(a.Parked.Rev) && a.Parked.Rev >= a.Move.Since && !a.Move.Unplaced {
			m.stall(a)
		}
	}
	return !a.Move.Unplaced
}

// takeNamed7 tells consumers at once if commits were dropped for a break that nothing parked can mend.
func (m *Machine) takeNamed7(a open, f *model.Finding) (undone bool) {
	parked, was := a.Parked.Count, a.Told.Head
	undone = m.vouch7(a, f)
	ahead := a.hasHead() && f.Head.Rev > was.Rev && f.Head.Commit != was.Commit
	if parked > 0 && a.Parked.Count == 0 && ahead && m.Reached(model.Version7) {
		m.takeStall(a, f)
	}
	return undone
}

// vouch7 takes the head that the host has named, once its stream has come as far. It returns history.undone.
func (m *Machine) vouch7(a open, f *model.Finding) (undone bool) {
	if !a.Move.Returned {
		return false
	}
	v := &m.change(a).Move
	v.Settling = v.Settling && !m.Reached(model.Version7)
	named, w := f.Head.Rev, word{head: f.Head, question: f.Basis.Mark, search: f.Search}
	if f.Stands {
		w.denied = f.Basis.ParkedRev
	}
	h := m.followBack7(a, w)
	if m.awaitsEvidence(a, &h) {
		return false
	}
	m.dropStrays7(a, h)
	// The first head may be from before the account left. A later one was made here, after every stray.
	ends := (v.Named || v.Left == 0) && named > v.Vouched && (f.Stands || f.Basis.ParkedRev <= named)
	if (!h.streamed || !v.Named) && a.Parked.Rev > named && m.Reached(model.Version7) { // that commit may be a backlog's, and not newer than the answer
		ends = false
	}
	v.Returned, v.Vouched, v.Named = !ends, max(v.Vouched, named, 1), true
	return h.undone
}

// vouchByStep takes a finding of model.InStep as a head.
func (m *Machine) vouchByStep(a open) {
	if !m.Reached(model.Version8) {
		m.vouch7(a, &model.Finding{Head: model.Head{Rev: max(a.Told.Head.Rev, a.Told.Listed.Rev)}})
	}
}
