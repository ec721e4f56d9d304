package entry

import (
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Consumers and the kept records have an account's records as of one head, unless those are owed. As a rule that is the head in
// the feed, or before there is any, the one that is listed. Where an export was of another, the sequencer stores which.

// Fit is how the head that was copied stands to one that the account has reached.
type Fit uint8

const (
	// Meets means that the copy, with the commit if there is one, has the new head's records.
	Meets Fit = iota
	// Leads means that the feed may yet come to the copy.
	Leads
	// Misses means that nothing proves the copy right, so the records are owed.
	Misses
)

// Compare takes the claim of the commit that brought the new head, or nil. A head that is only listed has no root.
func Compare(copied, head model.Head, commit *model.Claim) Fit {
	same := func(a, b cid.CID) bool { return a == b && !a.IsZero() }
	switch {
	case same(copied.Root, head.Root), same(copied.Commit, head.Commit):
		return Meets
	case commit != nil && (same(copied.Root, commit.PrevData) || copied.Root.IsZero() && commit.Since == copied.Rev):
		return Meets
	case head.Rev < copied.Rev:
		return Leads
	}
	return Misses
}
