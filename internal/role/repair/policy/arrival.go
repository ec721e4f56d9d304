package policy

import (
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// inDoubt reports parked commits that may be from before the account's move, and that wait for its host's head.
func inDoubt(a *model.Account) bool {
	return a.Returned && a.Parked > 0 && a.ParkedRev > max(a.Vouched, a.Head.Rev)
}

// doubtedFrom is the lowest rev that can be in doubt, or 0 if no commit is.
func doubtedFrom(a *model.Account) tid.TID {
	if !inDoubt(a) {
		return 0
	}
	return max(a.Vouched, a.Head.Rev) + 1
}

// judgeArrival lets the host's head show which of the parked commits are in the account's history.
func (c *Case) judgeArrival() Decision {
	named, a := c.Answer.Rev, &c.Current
	unstreamed := named > a.ParkedRev && c.Evidence < CaughtUp && !c.givesUpOnStream()
	// A host's calls can trail, and so show a stray that it has dropped. They no longer do once a head has counted.
	mayBeCached := named < a.Back && a.Vouched == 0 && !c.Exhausted
	switch {
	case c.Unnamed && a.Unrecorded && !a.Unplaced && !c.Exhausted && named >= doubtedFrom(a): // it lacks the calls, so no wait would help
		return conclude(model.Named)
	case a.Unplaced, c.Unnamed: // a stray cannot vouch for itself, so with no head an export gives one
		return c.judgeGap()
	case unstreamed && c.Evidence >= Stalled:
		return c.stall()
	case unstreamed:
		return waitForStream
	case mayBeCached && a.ParkedRev >= a.Back:
		return postpone("the host's head is from before the move, and older than commits that it has sent since")
	case named >= doubtedFrom(a) && !mayBeCached:
		return conclude(model.Named)
	case !inDoubt(&c.Basis):
		return overtaken
	case named < doubtedFrom(a) && !c.Exhausted: // only a head that lasts disowns the commits above it
		return postpone("the host's head is older than commits that it has sent")
	case c.Again != nil && !c.Again.Status.Inactive && c.Again.Rev > named:
		return Decision{Action: MoveOn}
	}
	return c.onceItStands(model.Named)
}

// MoveOn puts the second answer in the place of the first. The wait for the stream must begin anew.
func (c *Case) MoveOn() { c.Answer, c.Evidence = *c.Again, Behind }
