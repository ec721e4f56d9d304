package accounts

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
)

// A host can write while its account is elsewhere, and be read only after the account's return. Such a stray commit
// verifies, may chain, and may bear any date. So after a return every commit is parked until the host names a head,
// which shows which of them are in the account's history. Dates decide only where that leaves it open.

// move is the account's last change of host. Its moments are revs, so that they compare with those of commits.
type move struct {
	Former model.HostID
	// FormerLeft is when it left that host, if it has been elsewhere since then. With no Former, it is its first departure.
	FormerLeft tid.TID
	// Tombstoned is its host before a tombstone. Undoing that is no return, since no other host has had the account.
	Tombstoned model.HostID
	// Since is when the directory began to name the present host if Dated, and otherwise when we heard of that, which may be long after.
	Since tid.TID
	Dated bool
	// Tie is how far beyond Since a rev may still be from before the move.
	Tie tid.TID
	// Activation is the last that has come while the move had no date.
	Activation activation
	// Settling lasts until the new host has shown the account as active.
	Settling bool

	// Returned is set while the host's stream may bring commits from after the account Left it or, if Left is 0, from before it first came.
	// Those up to Vouched have been judged.
	Returned      bool
	Left, Vouched tid.TID
	// Named says that the host has named a head since, and not only dates have raised Vouched.
	Named bool
	// LastQuestion is the newest from before the return. An answer to it may be from the absence.
	LastQuestion uint64
	// Denied reaches to the last commit that the host has disowned, which a check's own dial may bring again.
	Denied model.Relayed
}

func revAtMilli(millis int64) tid.TID { return revAt(time.UnixMilli(millis)) }

// noteMove comes before the account's home changes. One that gets no home moves to nil.
func (m *Machine) noteMove(a open, to *hosts.Row) {
	last := m.change(a).Move
	from := cmp.Or(a.Place.Home, last.Tombstoned)
	if a.Identity.Deleted() {
		a.Move.Tombstoned, a.Move.Former = from, cmp.Or(last.Former, from)
		return
	}
	if a.Move.Tombstoned = 0; to != nil && to.ID == from {
		if last.Former == from && !last.Returned { // it has never moved
			a.Move.Former = 0
		}
		return
	}
	if former := m.hosts.ByID(last.Former); former != nil && !a.Earlier.Has(former.Name) { // a row from before Version6
		a.Earlier = model.Trail{}.With(former.Name).Then(a.Earlier)
	}
	a.Move = move{Former: last.Former, FormerLeft: cmp.Or(last.FormerLeft, last.Since), Since: revAt(m.At), Left: a.openAbsence()}
	switch earlier := a.Earlier.Has(a.Identity.Host); {
	case !a.Identity.Exists():
	case to != nil && to.ID == last.Former, earlier && last.Former == 0:
		m.noteReturn(a, a.Move.FormerLeft)
	case to != nil && to.ID == a.Seen.LastCommit.Host, earlier:
		m.noteReturn(a, 1) // its departure is not kept
	}
	if from != 0 && !a.Place.Held {
		a.Move.Former, a.Move.FormerLeft = from, 0
	}
}

// noteEarly takes an event that its host sent well before the directory named it, and returns the claim to judge.
// That host may have dropped a commit since. And a former one calls an account inactive only because it has left.
func (m *Machine) noteEarly(a open, c *model.Claim) *model.Claim {
	if c.Status.Inactive && a.Move.afterReturn() && a.Move.Left != 0 {
		return refusalOf(c, "the directory named another host for the account when this was sent")
	}
	if !a.Move.Returned && c.Head.Rev > a.Told.Head.Rev {
		m.change(a).Move.Returned, a.Move.Vouched = true, 0
	}
	return c
}

func (m *Machine) noteReturn(a open, left tid.TID) {
	v := &m.change(a).Move
	if earlier := a.openAbsence(); earlier != 0 {
		left = min(earlier, cmp.Or(left, earlier))
	}
	v.Returned, v.Left, v.Vouched = true, cmp.Or(left, 1), 0
	v.LastQuestion, v.Named = m.Totals.LastMark, false
}

// openAbsence is the start of an earlier absence whose commits may yet come, or 0. It then counts as a part of the next.
func (a *account) openAbsence() tid.TID {
	if a.Told.Head.Rev < a.Move.back() {
		return a.Move.Left
	}
	return 0
}

func (v *move) afterReturn() bool { return v.Returned || v.Vouched != 0 }

// dateMove takes the Unix milliseconds from which the directory has named the account's host.
func (m *Machine) dateMove(a open, millis int64) {
	if v := &a.Move; v.Since != 0 && !v.Dated && millis > 0 {
		m.change(a)
		heard := v.Since
		v.Since, v.Tie, v.Dated = min(heard, revAtMilli(millis)), 0, true
		if a.LeftKeys.Has(string(a.Identity.Key[:])) {
			v.Tie = min(heard, revAtMilli(millis+1)) - v.Since
		}
		v.endTie()
	}
}

// doubts reports whether a commit must wait for the host's word.
func (a *account) doubts(rev tid.TID) bool {
	return a.Move.Returned && rev > max(a.Move.Vouched, a.Told.Head.Rev)
}

// datedAway reports a rev of the time between the account's departure and its return.
func (v *move) datedAway(rev tid.TID) bool {
	return v.afterReturn() && v.Dated && 0 < v.Left && v.Left < rev && rev < v.back()
}

// disowns reports a commit that has been judged a stray before.
func (v *move) disowns(c *model.Claim) bool {
	rev := c.Head.Rev
	return rev < v.Vouched && v.datedAway(rev) || v.Returned && rev > v.Vouched && v.Denied.Includes(c.Host, c.Epoch, c.HostSeq, rev)
}

// vouch takes the head that the host has named, once its stream has come as far.
func (m *Machine) vouch(a open, named tid.TID, asked *model.Basis, stands bool) {
	if !a.Move.Returned {
		return
	}
	v := &m.change(a).Move
	if stands {
		m.dropStrays(a, named, asked.ParkedRev, asked.Mark)
	} else {
		m.dropStrays(a, named, 0, asked.Mark)
	}
	// The first head may be from before the account left. A later one was made here, after every stray.
	ends := (v.Named || v.Left == 0) && named > v.Vouched && (stands || asked.ParkedRev <= named)
	v.Returned, v.Vouched, v.Named = !ends, max(v.Vouched, named, 1), true
}

// maxJudgedAgain keeps a host from having thousands of parked commits read for each of its events.
const maxJudgedAgain = 64

// judgeAtPause is for an account that has become inactive, since its host then names no head. A tie is left for it to settle afterwards.
func (m *Machine) judgeAtPause(a open, date tid.TID) {
	if v := &a.Move; a.doubts(a.Parked.Rev) && v.tied(a.Parked.Rev) && a.Parked.Count <= maxJudgedAgain {
		m.dropStrays(a, v.Left, 0, 0)
		v.Vouched = max(v.Vouched, v.Left)
		return
	}
	m.judgeByDate(a, date)
}

// judgeByDate is for when the parked commits can wait no longer for the host's word. Next is the date of the event that follows them, or 0.
func (m *Machine) judgeByDate(a open, next tid.TID) {
	if highest := a.Parked.Rev; a.doubts(highest) {
		m.dropStrays(a, highest+1, 0, 0)
		if highest = a.Parked.Rev; a.Move.datedAway(next) { // all were sent before the return, so a later rev shows nothing
			highest = min(highest, next)
		}
		if a.Move.Vouched = max(a.Move.Vouched, highest); a.Parked.Count > maxJudgedAgain {
			if a.Move.Returned = false; a.Move.Dated {
				a.Move.Vouched = max(a.Move.Vouched, a.Move.back()) // so dates decide for what is still to come
			}
		}
	}
}

// dropStrays follows the history back from a named head, and drops the parked commits that are beside it, or above it up to a rev.
// Where it has a gap, those are dropped that are dated between the account's departure and its return.
// Dates also decide for those that came after both the question and that history, since the host may have rewound.
func (m *Machine) dropStrays(a open, named, denied tid.TID, question uint64) {
	var parked []*parkedCommit
	m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool { parked = append(parked, p); return true })
	roots := map[cid.CID]bool{a.Told.Head.Root: true}
	for _, p := range parked {
		roots[p.Claim.Head.Root] = true
	}
	slices.SortStableFunc(parked, func(p, q *parkedCommit) int { return cmp.Compare(q.Claim.Head.Rev, p.Claim.Head.Rev) })
	k, v := &m.change(a).Parked, &a.Move
	k.Rev, k.Sync = 0, 0
	child := &model.Claim{Kind: model.ClaimCommit, Since: named} // the oldest that is known to be in the history
	covered := question
	for _, p := range parked {
		c, keep := &p.Claim, true
		switch rev := c.Head.Rev; {
		case rev > named:
			if keep = rev > denied || p.Number > question; !keep && rev > v.Denied.Rev {
				v.Denied = model.Relayed{Host: c.Host, Epoch: c.Epoch, Seq: c.HostSeq, Rev: rev}
			}
		case rev == child.Head.Rev: // a #sync of the same head
		case rev == child.Since || child.LacksSince() && c.Head.Root == child.PrevData || rev <= v.Vouched:
			child, covered = c, max(covered, p.Number)
		case child.Kind == model.ClaimCommit && (rev > child.Since && !child.LacksSince() || child.LacksSince() && roots[child.PrevData]):
			keep = p.Number > covered && !v.datedAway(rev)
		default:
			if keep = !v.datedAway(rev); keep {
				child, covered = c, max(covered, p.Number)
			}
		}
		if keep {
			k.include(c)
		} else {
			m.unpark(a, p)
		}
	}
	if k.Mislaid.Rev > named && k.Mislaid.Rev <= denied {
		k.Mislaid = mislaid{}
	}
}
