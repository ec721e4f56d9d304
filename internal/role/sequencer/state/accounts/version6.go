package accounts

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Before Version7, dates decided what the host's head left open after a return. These rules serve only logs of that version.
//
// The directory dates a return by its millisecond, so a rev from that one is tied: it may be from before or after.
// It counts as from the absence unless the host had shown by then that it knew of the return:
// it had announced the account as active, or it signed with a key under which the account has never left a host.

// back is the lowest rev that is dated after the return.
func (v *move) back() tid.TID { return v.Since + v.Tie }

func (v *move) tied(rev tid.TID) bool { return rev >= v.Since && v.datedAway(rev) }

// endTieAt ends the tie for the commits that follow in the host's stream. If the move has no date yet, it does so then.
func (m *Machine) endTieAt(a open, c *model.Claim) {
	if v, at := &a.Move, c.Activated(); at != 0 && (v.Tie != 0 || v.Since != 0 && !v.Dated) {
		m.change(a)
		v.Activation = activation{At: revAt(time.UnixMicro(at)), From: max(a.Parked.Rev, v.Denied.Rev) + 1}
		v.endTie()
	}
}

func (a *account) beginTie(until tid.TID) {
	if a.LeftKeys.Has(string(a.Identity.Key[:])) {
		a.Move.Tie = until - a.Move.Since
	}
	a.Move.endTie()
}

func (v *move) endTie() {
	if !v.Dated {
		return
	}
	if v.Activation.At >= v.Since {
		v.Tie = min(v.Tie, max(v.Since, v.Activation.From)-v.Since)
	}
	v.Activation = activation{}
}

// datedAway reports a rev of the time between the account's departure and its return.
func (v *move) datedAway(rev tid.TID) bool {
	return v.afterReturn() && v.Dated && 0 < v.Left && v.Left < rev && rev < v.back()
}

// disownsByDate reports a commit that has been judged a stray before.
func (v *move) disownsByDate(c *model.Claim) bool {
	rev := c.Head.Rev
	return rev < v.Vouched && v.datedAway(rev) || v.Returned && rev > v.Vouched && v.Denied.Includes(c.Host, c.Epoch, c.HostSeq, rev)
}

// judgeAtPause is for an account that has become inactive, since its host then names no head. A tie is left for it to settle afterwards.
func (m *Machine) judgeAtPause(a open, date tid.TID) {
	if v := &a.Move; a.doubts(a.Parked.Rev) && v.tied(a.Parked.Rev) && a.Parked.Count <= maxJudgedAgain {
		m.dropStrays7(a, m.followBack7(a, word{head: model.Head{Rev: v.Left}}))
		v.Vouched = max(v.Vouched, v.Left)
		return
	}
	m.judgeByDate(a, date)
}

// judgeByDate is for when the parked commits can wait no longer for the host's word. Next is the date of the event that follows them, or 0.
func (m *Machine) judgeByDate(a open, next tid.TID) {
	if highest := a.Parked.Rev; a.doubts(highest) {
		m.dropStrays7(a, m.followBack7(a, word{head: model.Head{Rev: highest + 1}}))
		highest = a.Parked.Rev
		if a.Move.datedAway(next) { // all were sent before the return, so a later rev shows nothing
			highest = min(highest, next)
		}
		a.Move.Vouched = max(a.Move.Vouched, highest)
		if a.Parked.Count > maxJudgedAgain {
			a.Move.Returned = false
			if a.Move.Dated {
				a.Move.Vouched = max(a.Move.Vouched, a.Move.back()) // so dates decide for what is still to come
			}
		}
	}
}
