package accounts

import (
	"cmp"
	"time"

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
	// Unplaced says that a head has left commits unplaced, so that the next must come with a search.
	Unplaced bool
	// Confirmed is that head, which serves if the commits cannot wait.
	Confirmed tid.TID
	// Hops counts, up to restless, the quick moves since a stay whose announcement was not read. It needs Version7.
	Hops uint8
	// LastQuestion is the newest from before the return. An answer to it may be from the absence.
	LastQuestion uint64
	// Denied reaches to the last commit that the host has disowned, which a check's own dial may bring again.
	Denied model.Relayed
}

// activation is a host's announcement of an account as active: its date, and the lowest rev that did not come before it.
type activation struct {
	At, From tid.TID
	Seq      int64 // it needs Version7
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
	a.Move = move{Former: last.Former, FormerLeft: cmp.Or(last.FormerLeft, last.Since), Since: revAt(m.At), Left: a.openAbsence(), Hops: m.hopsAfter(&last, 1)}
	a.Told.ListsImport = a.Told.ListsImport || m.listsImport(&last, a.Told.Listed.Rev)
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

// judgeWithoutHead is for when the host can name no head for the commits that are in doubt, and they can wait no longer.
func (m *Machine) judgeWithoutHead(a open) {
	switch {
	case !m.Reached(model.Version7):
		m.judgeByDate(a, 0)
	case m.syncNamesHead(a): // it drops no commit that a search may yet place
		m.vouchBy(a, a.Parked.Sync, nil, func(_ open, h *history) bool { return h.unplaced != 0 })
	default:
		m.vouchBySureCommit(a, nil, func(a open, h *history) bool { return h.unplaced != 0 && m.awaitsReading(a) })
	}
}

// vouch takes the head that the host has named, once its stream has come as far. It returns history.undone.
func (m *Machine) vouch(a open, f *model.Finding) (undone bool) {
	if !a.Move.Returned {
		return false
	}
	v := &m.change(a).Move
	v.Settling = v.Settling && !m.Reached(model.Version7)
	named, w := f.Head.Rev, word{head: f.Head, question: f.Basis.Mark, search: f.Search}
	if f.Stands {
		w.denied = f.Basis.ParkedRev
	}
	h := m.followBack(a, w)
	if m.awaitsEvidence(a, &h) {
		return false
	}
	m.dropStrays(a, h)
	// The first head may be from before the account left. A later one was made here, after every stray.
	ends := (v.Named || v.Left == 0) && named > v.Vouched && (f.Stands || f.Basis.ParkedRev <= named)
	if (!h.streamed || !v.Named) && a.Parked.Rev > named && m.Reached(model.Version7) { // that commit may be a backlog's, and not newer than the answer
		ends = false
	}
	v.Returned, v.Vouched, v.Named = !ends, max(v.Vouched, named, 1), true
	return h.undone
}
