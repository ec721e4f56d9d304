// Package entry decides how a repository becomes an entry of the log: a sync and then its records, in
// pieces, for consumers to whom a sync means "drop this account; its records follow". It does no I/O and reads no clock.
//
// The sequencer keeps a Debt for each account whose records are owed. The node that reads the account's host
// keeps a Copy of its repository, amends that by the commits that it submits, and cuts pieces from it.
//
// Commits never wait for pieces. Instead each piece names the head of which its rows are true, and gets
// a seq only while that is the account's head in the feed. So no piece undoes a commit, or runs ahead of one.
package entry

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// Patience is how long a debt may go without a piece before consumers are told of it.
	Patience = 5 * time.Second
	// longestRest bounds the time between two reviews of a debt that does not move.
	longestRest = time.Hour
)

// Debt is the sequencer's side. The zero value owes nothing. Its times are log time.
type Debt struct {
	model.Debt
	// Moved is when it began, or last got a piece.
	Moved time.Duration
	// Noticed is set once consumers have been told that it stands still.
	Noticed bool `cbor:",omitempty"`
}

// Told is an event of the account's, with how consumers had that before it and have it now.
type Told struct {
	Seq  model.Seq
	Sync bool
	// Lacking says that consumers may lack something, even if the tree is the same.
	Lacking           bool
	Was, Head         model.Head
	WasActive, Active bool
	// Intact says that the kept records are still the account's, whether or not they are hidden. It is set from Version7 on.
	Intact bool
	// Missed is that of the debt. It too is set from Version7 on.
	Missed bool
}

// Hear takes an event. A new cause voids the entry under way.
func (d *Debt) Hear(t Told, now time.Duration) {
	breaks := t.Sync && (t.Lacking || t.Was.Root != t.Head.Root || d.Owed())
	owed := model.Debt{Cause: t.Seq, Returned: t.Intact && (d.Returned || !t.WasActive), Missed: d.Missed || t.Missed}
	switch {
	case !t.Active: // its return calls for all of them again
		*d = Debt{}
	case t.WasActive && !breaks:
	case d.Owed():
		*d = Debt{Debt: owed, Moved: d.Moved}
	default:
		*d = Debt{Debt: owed, Moved: now}
	}
}

// Take reports whether a piece gets the next seq, given the account's head in the feed. A piece that comes twice gets one.
func (d *Debt) Take(p *model.Piece, head model.Head, now time.Duration) bool {
	opens, continues := p.Index == 0 && p.Entry != d.Entry, p.Entry == d.Entry && p.Index == d.Next
	if !d.Owed() || !sameTree(p.Basis, head) || !opens && !continues || p.Patch == model.SomeKept && !d.Returned {
		return false
	}
	d.Entry, d.Next, d.Moved, d.Noticed = p.Entry, p.Index+1, now, false
	if !p.Patch.OnlyAdds() {
		d.Import = 0
	}
	if p.Last && (p.Patch == 0 || p.Whole && !d.Missed) { // with no sync, consumers keep what a missed change has deleted
		*d = Debt{}
	} else if p.Last {
		d.Patched = p.Patch
	}
	return true
}

// sameTree compares the revs too. A tree can come back, and a copy would then count on commits that consumers never got.
// A head that is only listed has no root.
func sameTree(basis, head model.Head) bool {
	return basis.Rev == head.Rev && (basis.Root == head.Root || head.Root.IsZero())
}

// Review reports whether consumers must now be told that the records are owed.
func (d *Debt) Review(now time.Duration) (notice bool) {
	notice = !d.Noticed && now-d.Moved >= Patience
	d.Noticed = d.Noticed || notice
	return notice
}

// NextReview is ever further off for a debt that stands still.
func (d *Debt) NextReview(now time.Duration) time.Duration {
	if d.Noticed {
		return now + min(now-d.Moved, longestRest)
	}
	if due := d.Moved + Patience; due > now {
		return due
	}
	return now + Patience
}
