package accounts

import (
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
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

// sureFrom is the lowest rev that cannot be from before the move.
func (v *move) sureFrom() tid.TID {
	sure := revAt(v.Since.Time().Add(clockError))
	if v.activated() {
		return min(sure, max(v.Since, v.Activation.From))
	}
	return sure
}

// keptFrom is the lowest rev that is kept where the host's head shows nothing. An undated first move may lie anywhere
// in a backlog, so the host's last activation stands for it.
func (v *move) keptFrom() tid.TID {
	if !v.Dated && v.Left == 0 && v.Activation.At != 0 {
		return min(v.sureFrom(), v.Activation.From)
	}
	return v.sureFrom()
}

// keepActivation notes the first activation since the move. One that is dated well into the future shows only a fast clock.
func (m *Machine) keepActivation(a open, c *model.Claim) {
	if at := time.UnixMicro(c.Activated()); c.Activated() > 0 && !a.Move.activated() && at.Before(m.At.Add(activationLead)) {
		m.change(a).Move.Activation = activation{revAt(at), max(a.Parked.Rev, a.Move.Denied.Rev) + 1}
	}
}

// arriving reports that the host's stream has not been seen to pass the account's move.
func (a *account) arriving() bool {
	return a.Move.Returned || a.Move.Since != 0 && a.Seen.LastCommit.Host != a.Place.Home
}

// raiseDoubt has a new commit or #sync wait for the host's head, if it may be from before the move.
func (m *Machine) raiseDoubt(a open, c *model.Claim) {
	v, rev := &a.Move, c.Head.Rev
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
// With none they stay in doubt.
func (m *Machine) vouchBySureCommit(a open) {
	if highest := a.Parked.Rev; a.doubts(highest) && highest >= a.Move.keptFrom() && !a.Move.JudgedMany {
		m.dropStrays(a, model.Head{Rev: highest}, 0, 0)
		a.Move.Returned, a.Move.Vouched, a.Move.JudgedMany = false, highest, a.Parked.Count > maxJudgedAgain
	}
}

// doubtsStatus reports a status that may say only that the account was elsewhere.
func (a *account) doubtsStatus(c *model.Claim) bool {
	v, date := &a.Move, revAt(time.UnixMicro(max(c.Time, 0)))
	if v.Returned && v.Left != 0 && v.Since == 0 { // it may have moved at any time up to its lookup
		return c.Status.Inactive && date.Time().Unix() <= a.Resolved
	}
	return c.Status.Inactive && (c.Time != 0 && date < v.Since || a.arriving() && !v.activated() && date < v.sureFrom())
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
