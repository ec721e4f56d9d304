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
// which shows which of them are in the account's history.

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
	// Tie is how far beyond Since a rev may still be from the millisecond of a return. It is not set from Version7 on.
	Tie tid.TID
	// Activation is the first that is dated after the move, or else the last.
	Activation activation
	// Settling lasts until the new host has shown the account as active.
	Settling bool

	// Returned is set while the host's stream may bring commits from after the account Left it or, if Left is 0, from before it first came.
	// Those up to Vouched have been judged.
	Returned      bool
	Left, Vouched tid.TID
	// Named says that the host has named a head since, and not only dates have raised Vouched.
	Named bool
	// JudgedMany says that the host's own events have had over maxJudgedAgain parked commits judged since the last check.
	JudgedMany bool
	// LastQuestion is the newest from before the return. An answer to it may be from the absence.
	LastQuestion uint64
	// Denied reaches to the last commit that the host has disowned, which a check's own dial may bring again.
	Denied model.Relayed
}

// activation is a host's announcement of an account as active: its date, and the lowest rev that did not come before it.
type activation struct{ At, From tid.TID }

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
	if c.Status.Inactive && a.Move.afterReturn() && a.Move.Left != 0 && !m.Reached(model.Version7) {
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
		if !m.Reached(model.Version7) {
			a.beginTie(min(heard, revAtMilli(millis+1)))
		}
	}
}

// doubts reports whether a commit must wait for the host's word.
func (a *account) doubts(rev tid.TID) bool {
	return a.Move.Returned && rev > max(a.Move.Vouched, a.Told.Head.Rev)
}

// noteActivation takes any event of the account's host.
func (m *Machine) noteActivation(a open, c *model.Claim) {
	if m.Reached(model.Version7) {
		m.keepActivation(a, c)
	} else {
		m.endTieAt(a, c)
	}
}

// screen reports whether a commit has not been judged a stray before. It may then have to wait.
func (m *Machine) screen(a open, c *model.Claim) bool {
	v, rev := &a.Move, c.Head.Rev
	if !m.Reached(model.Version7) {
		return !v.disownsByDate(c)
	}
	if v.Denied.Includes(c.Host, c.Epoch, c.HostSeq, rev) && rev > a.Parked.Mislaid.Reread {
		return false
	}
	m.raiseDoubt(a, c)
	return true
}

// judgeWithoutHead is for when the host can name no head for the commits that are in doubt.
func (m *Machine) judgeWithoutHead(a open) {
	if m.Reached(model.Version7) {
		m.vouchBySureCommit(a)
	} else {
		m.judgeByDate(a, 0)
	}
}

// vouch takes the head that the host has named, once its stream has come as far.
func (m *Machine) vouch(a open, head model.Head, asked *model.Basis, stands bool) {
	if !a.Move.Returned {
		return
	}
	v := &m.change(a).Move
	v.Settling = v.Settling && !m.Reached(model.Version7)
	named, denied := head.Rev, tid.TID(0)
	if stands {
		denied = asked.ParkedRev
	}
	streamed := m.dropStrays(a, head, denied, asked.Mark)
	// The first head may be from before the account left. A later one was made here, after every stray.
	ends := (v.Named || v.Left == 0) && named > v.Vouched && (stands || asked.ParkedRev <= named)
	if (!streamed || !v.Named) && a.Parked.Rev > named && m.Reached(model.Version7) { // that commit may be a backlog's, and not newer than the answer
		ends = false
	}
	v.Returned, v.Vouched, v.Named = !ends, max(v.Vouched, named, 1), true
}

// dropStrays follows the history back from a named head, and drops the parked commits that are beside it, or above it up to a rev.
// Where it has a gap, those are dropped that may be from before the move, and the gap's #sync stands in for them.
// So are such commits that came after both the question and that history, since the host may have rewound.
// It reports whether the head is itself parked.
func (m *Machine) dropStrays(a open, head model.Head, denied tid.TID, question uint64) (streamed bool) {
	var parked []*parkedCommit
	m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool { parked = append(parked, p); return true })
	roots := map[cid.CID]bool{a.Told.Head.Root: true}
	named, signed, byDate := head.Rev, head.Rev, !m.Reached(model.Version7)
	for _, p := range parked {
		roots[p.Claim.Head.Root] = true
		if p.Claim.Head.Commit == head.Commit && !byDate { // an import makes up another rev for it
			signed = min(named, p.Claim.Head.Rev)
		}
		streamed = streamed || p.Claim.Head.Rev == signed
	}
	slices.SortStableFunc(parked, func(p, q *parkedCommit) int { return cmp.Compare(q.Claim.Head.Rev, p.Claim.Head.Rev) })
	k, v := &m.change(a).Parked, &a.Move
	k.Rev, k.Sync = 0, 0
	child := &model.Claim{Kind: model.ClaimCommit, Since: signed} // the oldest that is known to be in the history
	covered := question
	mayBeStray := func(rev tid.TID) bool { return rev < v.keptFrom() }
	if byDate {
		mayBeStray = v.datedAway
	}
	for _, p := range parked {
		c, keep := &p.Claim, true
		switch rev := c.Head.Rev; {
		case rev > named:
			keep = rev > denied || p.Number > question
		case rev == child.Head.Rev: // a #sync of the same head
		case rev == child.Since || child.LacksSince() && c.Head.Root == child.PrevData || rev <= v.Vouched:
			child, covered = c, max(covered, p.Number)
		case !byDate && child.Kind == model.ClaimSync && c.Head.Root == child.Head.Root: // the same tree, signed anew
			child, covered = c, max(covered, p.Number)
		case child.Kind == model.ClaimCommit && (rev > child.Since && !child.LacksSince() || child.LacksSince() && roots[child.PrevData]):
			keep = p.Number > covered && !mayBeStray(rev)
		default:
			if keep = !mayBeStray(rev); keep {
				child, covered = c, max(covered, p.Number)
			}
		}
		if keep {
			k.include(c)
			continue
		}
		if m.unpark(a, p); c.Head.Rev > v.Denied.Rev && (c.Head.Rev > named || !byDate) {
			v.Denied = model.Relayed{Host: c.Host, Epoch: c.Epoch, Seq: c.HostSeq, Rev: c.Head.Rev}
		}
	}
	if k.Mislaid.Rev > named && k.Mislaid.Rev <= denied {
		k.Mislaid = mislaid{}
	}
	return streamed
}
