package accounts

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
)

// move is the account's last change of host. Its moments are revs, so that they compare with those of commits.
type move struct {
	Former model.HostID
	// Tombstoned is its host before a tombstone. Undoing that is no return, since no other host has had the account.
	Tombstoned model.HostID
	// Since is when the directory began to name the present host if Dated, and otherwise when we heard of that, which may be long after.
	Since tid.TID
	Dated bool
	// Settling lasts until the new host has shown the account as active.
	Settling bool

	// Returned is set while the host's stream may bring commits from when the account was elsewhere.
	Returned bool
	// Named says that the host has named a head since the move. Vouched is the highest, and one leads back to each parked commit up to there.
	Named   bool
	Vouched tid.TID
	// Confirmed is a later head that leads back only to a gap. The commits before that are dropped unless the stream closes it.
	Confirmed tid.TID
	// Until is set once a commit has come that is dated long after the move. No higher rev is in doubt. It needs Version9.
	Until tid.TID
	// LastQuestion is the newest from before a return. An answer to it may be from the absence.
	LastQuestion uint64
	// Denied reaches to the last commit that the host has disowned, which a check's own dial may bring again.
	Denied model.Relayed

	datedMove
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
	a.Move.Tombstoned = 0
	if to != nil && to.ID == from {
		if last.Former == from && !last.Returned { // it has never moved
			a.Move.Former = 0
		}
		return
	}
	if former := m.hosts.ByID(last.Former); former != nil && !a.Earlier.Has(former.Name) { // a row from before Version6
		a.Earlier = model.Trail{}.With(former.Name).Then(a.Earlier)
	}
	a.Move = move{Former: last.Former, Since: revAt(m.At)}
	a.Told.ListsImport = a.Told.ListsImport || m.listsImport(&last, a.Told.Listed.Rev)
	earlier := a.Earlier.Has(a.Identity.Host)
	toFormer := to != nil && to.ID == last.Former || earlier && last.Former == 0
	if a.Identity.Exists() && (earlier || toFormer || to != nil && to.ID == a.Seen.LastCommit.Host) {
		m.noteReturn(a)
	}
	m.dateDeparture(a, &last, toFormer)
	if from != 0 && !a.Place.Held {
		a.Move.Former = from
	}
}

// noteEarly takes an event that its host sent well before the directory named it, and returns the claim to judge.
// That host may have dropped a commit since. And a former one calls an account inactive only because it has left.
func (m *Machine) noteEarly(a open, c *model.Claim) *model.Claim {
	switch v := &a.Move; {
	case !m.Reached(model.Version7) && c.Status.Inactive && v.afterReturn() && v.Left != 0:
		return refusalOf(c, "the directory named another host for the account when this was sent")
	case v.Returned || c.Head.Rev <= a.Told.Head.Rev:
	case !m.Reached(model.Version8):
		m.change(a).Move.Returned, v.Vouched = true, 0
	case !a.hasMoved() && !v.Named && m.Reached(model.Version9): // no doubt has ended
	case a.Seen.LastCommit.follows(c): // it may be from before the head that ended the doubt
		m.change(a).Move.doubtAll()
	}
	return c
}

func (m *Machine) noteReturn(a open) {
	v := &m.change(a).Move
	v.Returned, v.Named, v.Vouched, v.LastQuestion = true, false, 0, m.Totals.LastMark
	if m.Reached(model.Version8) {
		v.Confirmed, v.Until = 0, 0
	}
}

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
