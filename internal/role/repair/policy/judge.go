// Package policy holds the decisions of repair: what a host's answer means, when
// its stream has caught up, and when to try again. It has no clock and does no I/O.
package policy

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A stalled stream may yet bring its commits, so a #sync passes over them only after so long: the first while it brings other events, the second while it is down.
const stalledPatience, downPatience = time.Hour, model.ReplayWindow

// StatusStands is how long a host must keep to a status that its stream has not brought, since its calls can trail that.
const StatusStands = 10 * time.Second

// Answer is what a host said of an account. Only an active one has a head, and
// Commit is zero if the host gave the rev alone.
type Answer model.Listed

// Listed is the answer as it is stored for an account that has no head.
func (a Answer) Listed() model.Listed { return model.Listed(a) }

// ReachedBy reports whether an export's head is the one named or a later one,
// as far as can be told.
func (a Answer) ReachedBy(head verify.Head) bool {
	return head.Rev >= a.Rev || head.Commit == a.Commit || a.Commit.IsZero()
}

// endsAccount tells a deletion, takedown or suspension from a pause that the account's owner has chosen.
func (a Answer) endsAccount() bool { return a.Status.Inactive && a.Status.Reason != "deactivated" }

// Signing names a commit and the key that it was checked with.
type Signing struct {
	Commit cid.CID
	Key    sig.Key
}

// Case is all that is known of a marked account.
type Case struct {
	// Basis was read before the host was asked, and Current after Evidence was taken.
	Basis, Current model.Account
	Answer         Answer
	Evidence       Evidence
	// Unnamed says that the host has named no head, so that Answer has the highest parked rev in its place.
	Unnamed bool
	// Again is a second answer, from just now.
	Again *Answer
	// Repeated says that the host gave the same answer at least StreamLag earlier,
	// and Changed that it has named another rev before.
	Repeated, Changed bool
	// StaysBelow says that its answers have been below the same head of ours for StreamLag, though they may differ.
	StaysBelow bool
	// Exhausted says that the checks have failed for so long that what is signed must do.
	Exhausted bool
	HostAdded time.Time
	// BadSigning is the last export that failed for its signature.
	BadSigning Signing
	// Forked is the last head that was found to be a rewind.
	Forked Signing
	Now    time.Time
}

// Action is the next step for a case.
type Action uint8

const (
	// Conclude reports Decision.Finding, with the case's Basis.
	Conclude Action = iota + 1
	// Wait judges the same answer again once the stream has moved on.
	Wait
	// AskAgain fills in Case.Again, once the answer is StatusStands old.
	AskAgain
	// MoveOn calls Case.MoveOn, since a head that has moved on is an answer too.
	MoveOn
	// Resync fetches the repository.
	Resync
	// Postpone drops the answer, and asks again after a pause.
	Postpone
)

// Decision is an action, and for Postpone its reason in an operator's words.
type Decision struct {
	Action  Action
	Finding model.FindingKind
	Reason  string
}

func conclude(kind model.FindingKind) Decision { return Decision{Action: Conclude, Finding: kind} }
func postpone(reason string) Decision          { return Decision{Action: Postpone, Reason: reason} }

var (
	waitForStream = Decision{Action: Wait}
	overtaken     = postpone("the account changed during its check")
)

// Judge decides what to do about a case. Nothing is announced or fetched while
// the host's own stream may still explain the difference.
func Judge(c *Case) Decision {
	decision := c.judge()
	mayLast := decision.Action == Wait || decision.Action == Resync || decision.Action == Postpone && decision != overtaken
	deniesStatus := c.Basis.Hint.Withheld() && c.Current.Hint == c.Basis.Hint && !c.Unnamed && !c.Answer.Status.Inactive
	// A withheld status hides the account unless its host answers in time. So that answer does not wait for the rest of the check.
	switch {
	case !mayLast || !deniesStatus || c.Current.HostStatus.Inactive:
	case c.Again == nil:
		return Decision{Action: AskAgain}
	case !c.Again.Status.Inactive:
		return conclude(model.StatusDiffers)
	}
	return decision
}

func (c *Case) judge() Decision {
	switch {
	case c.Current.Mark == 0 || c.Current.TakenDown || c.Current.Identity != c.Basis.Identity:
		return overtaken
	case !c.status().AddsNothingTo(c.Current.HostStatus):
		return c.judgeStatus()
	case c.Answer.Status.Inactive && c.Current.Parked > 0 && !c.Repeated:
		return postpone("the host's status may be older than commits that it has sent")
	case c.Answer.Status.Inactive:
		return conclude(model.InStep)
	case c.Current.StatusUnknown && (c.Answer.Rev == 0 || !c.hostIsAt(c.Basis.Head) || c.Current.OwesSync || c.Current.Parked > 0):
		return conclude(model.StatusDiffers) // from what consumers have, who need not wait for a resync
	case c.Answer.Rev == 0:
		return postpone("the host names no head for the account")
	case inDoubt(&c.Current):
		return c.judgeArrival()
	case c.Current.Parked > 0 && c.Current.ParkedRev > c.Current.Head.Rev:
		return c.judgeGap() // signed commits outweigh any head that the host names
	case c.Current.OwesSync && (c.hostIsAt(c.Current.Head) || c.Answer.Rev > c.Basis.Head.Rev):
		return c.judgeGap()
	case c.hostIsAt(c.Basis.Head):
		return c.judgeSameHead()
	case c.Answer.Rev <= c.Basis.Head.Rev:
		return c.judgeRewind()
	case c.Answer.Rev <= c.Current.Head.Rev || c.hostIsAt(c.Current.Head) || c.dormant() || c.stillAsListed():
		return conclude(model.InStep)
	}
	return c.judgeGap()
}

// Advances reports whether a #sync of a head would tell consumers anything.
func Advances(a *model.Account, head verify.Head) bool {
	return head.Rev > a.Head.Rev || a.OwesSync && head.Commit == a.Head.Commit ||
		model.Head{Rev: head.Rev, Commit: head.Commit, Root: head.Root}.SignsAgain(a.Head)
}

// Outruns reports whether a finding's #sync is of a head that the stream has not been shown to lack.
func (c *Case) Outruns(f *model.Finding) bool {
	named := f.Head.Rev <= c.Answer.Rev || f.Head.Commit == c.Answer.Commit
	return f.Frame != nil && f.Head.Rev > c.Basis.Head.Rev && f.Head.Rev != c.Basis.ParkedRev && (!named || c.Evidence < CaughtUp) && !c.givesUpOnStream()
}

// MayOvertake reports a finding before which the account's events must have been judged, also those that were set aside for an identity which it has just gained.
func MayOvertake(f *model.Finding) bool { return f.Kind == model.Named || f.Frame != nil }

// HoldsBack reports whether such a finding must wait for the stream, given the evidence for its head.
// It need not if it can do without its #sync, since parked commits up to there mend the chain. The next check then sees to the rest.
func (c *Case) HoldsBack(f *model.Finding, evidence Evidence) bool {
	if c.Current.Parked > 0 && f.Head.Rev > c.Basis.ParkedRev {
		f.Frame = nil
	}
	return evidence < CaughtUp && f.Frame != nil
}

// givesUpOnStream reports a stream that has been stalled for too long to be waited for.
func (c *Case) givesUpOnStream() bool {
	return c.Evidence == Stalled && stalledFor(&c.Current, stalledPatience, c.Now) || c.Evidence == Down && stalledFor(&c.Current, downPatience, c.Now)
}

func stalledFor(a *model.Account, d time.Duration, now time.Time) bool {
	return !a.Stalled.IsZero() && now.Sub(a.Stalled) >= d
}

// AwaitsStream reports an account for which no more is to be done for now, while its host's stream is down.
func AwaitsStream(a *model.Account, now time.Time) bool {
	return !a.Stalled.IsZero() && !stalledFor(a, stalledPatience, now)
}

// Assumed is the status of an account for which its host names a head and gives no status. A head shows only that the account is there.
func Assumed(a *model.Account) model.Status {
	switch {
	case a.Hint.Firm:
		return a.Hint.Status
	case a.HostStatus == model.Absent:
		return model.Status{}
	}
	return a.HostStatus
}

// hostIsAt trusts the commit over the rev, which a host may make up for an imported repository.
func (c *Case) hostIsAt(head model.Head) bool {
	if c.Answer.Commit.IsZero() {
		return c.Answer.Rev == head.Rev
	}
	return c.Answer.Commit == head.Commit
}

// dormant reports an account that we have never relayed, and whose head is too old
// to have been on the stream: whatever marked it was not its own commit. A head
// that changes is not old, whatever its rev says.
func (c *Case) dormant() bool {
	return c.Current.Head.Rev == 0 && c.Current.ParkedRev == 0 && c.Current.Shown == 0 && !c.Changed && !leftListed(&c.Current, c.Answer) && !mayBeNew(&c.Current, c.Answer) &&
		c.HostAdded.Sub(c.Answer.Rev.Time()) > model.ReplayWindow
}

// stillAsListed reports an account that consumers have only from our list, and that has not written since it came to its host, or that to us.
func (c *Case) stillAsListed() bool {
	a := &c.Current
	silent := !a.Refused && (a.Moved || c.Answer.Rev.Time().Before(c.HostAdded))
	return a.Listed.Rev != 0 && !a.Listed.Status.Inactive && a.ParkedRev == 0 && a.Shown == 0 && !leftListed(a, c.Answer) && silent
}

// Settling reports an account whose new host still has time to activate it.
func Settling(a *model.Account, now time.Time) bool { return now.Sub(a.Settling) < model.SettlingIn }

// status is the answer's. If that gives no reason, it confirms the one that the host's stream has given.
func (c *Case) status() model.Status {
	if c.Answer.Status == model.Absent && c.Current.Hint.Withheld() {
		return c.Current.Hint.Status
	}
	return c.Answer.Status
}

func (c *Case) judgeStatus() Decision {
	a := &c.Current
	concernsFeed := a.Head.Rev != 0 || a.StatusSeq != 0 || a.ParkedRev != 0 || a.Listed.Rev != 0 || a.Hint.Withheld()
	switch {
	case a.StatusSeq != c.Basis.StatusSeq:
		return overtaken
	case c.Answer.Status.Inactive && !concernsFeed:
		return conclude(model.InStep)
	case c.Answer.Status.Inactive && Settling(a, c.Now) && !c.deletedSinceMove():
		return postpone("the account has moved, and its new host has not activated it yet")
	case c.Evidence < Stalled && (!a.StatusUnknown || !c.Answer.Status.Inactive): // consumers have such an account as inactive already
		return waitForStream
	case c.mayOvertakeCommits():
		return c.stall()
	case c.Again == nil:
		return Decision{Action: AskAgain}
	case c.Again.Status != c.Answer.Status:
		return postpone("the host has changed its word on the account's status")
	}
	return conclude(model.StatusDiffers)
}

// deletedSinceMove reports a deletion that the host confirms, and that no date puts before the move. It takes the activation out of the host's stream.
func (c *Case) deletedSinceMove() bool {
	return c.Current.Undated && c.Current.Hint.Status == model.Deleted && c.Answer.Status.Gone()
}

// mayOvertakeCommits reports an inactive status, behind which the commits that the stream has yet to bring could not go out.
func (c *Case) mayOvertakeCommits() bool {
	a := &c.Current
	if c.Answer.endsAccount() && stalledFor(a, stalledPatience, c.Now) { // its host has withdrawn those too
		return false
	}
	return c.Answer.Status.Inactive && !a.HostStatus.Inactive && !a.StatusUnknown && c.Evidence < CaughtUp && !c.givesUpOnStream()
}

// stall tells consumers that the stream is stalled or down, and then waits for it.
func (c *Case) stall() Decision {
	switch {
	case c.Current.Stalled.IsZero():
		return conclude(model.Stalled)
	case c.Evidence == Down:
		return postpone("the host's stream is down, and may yet bring the commits")
	}
	return waitForStream
}

// A host's calls can trail its stream, so an answer older than what the stream
// has shown counts only when it is repeated.
func (c *Case) judgeSameHead() Decision {
	if c.Basis.ParkedRev > c.Basis.Head.Rev && !c.Repeated {
		return postpone("the host's head is older than commits that it has sent")
	}
	if c.Basis.Refused && !c.Repeated {
		return postpone("the host's head may be older than the event that was refused")
	}
	return conclude(model.InStep)
}

func (c *Case) judgeRewind() Decision {
	maySignAgain := c.Answer.Rev == c.Basis.Head.Rev && !c.badlySigned() && c.Forked != Signing{c.Answer.Commit, c.Current.Identity.Key}
	switch {
	case c.Current.Head != c.Basis.Head:
		return overtaken
	case c.Basis.Rewound && !maySignAgain:
		return conclude(model.HostRewound)
	case !c.Repeated && !c.StaysBelow:
		return postpone("the host's head is older than ours")
	case c.Evidence < Stalled:
		return waitForStream // which may bring a higher rev, or our head under a new signature
	case maySignAgain && c.Again != nil && *c.Again == c.Answer:
		return Decision{Action: Resync} // which shows whether that is our tree
	case c.keepsWritingBelow():
		return conclude(model.HostRewound)
	}
	return c.onceItStands(model.HostRewound)
}

// keepsWritingBelow reports an account that never gives one answer twice. Calls that trail the stream rise too,
// but then no commit comes meanwhile to mark the account again.
func (c *Case) keepsWritingBelow() bool {
	return c.Again != nil && c.isBelow(c.Answer) && c.isBelow(*c.Again) && c.Current.Mark != c.Basis.Mark
}

// isBelow reports an answer that names an older head than ours.
func (c *Case) isBelow(answer Answer) bool {
	ours := c.Basis.Head
	return !answer.Status.Inactive && answer.Rev != 0 && answer.Rev < ours.Rev && answer.Commit != ours.Commit
}

// onceItStands concludes from an answer that is older than what the stream has brought, if the host keeps to it.
func (c *Case) onceItStands(kind model.FindingKind) Decision {
	switch {
	case c.Again == nil:
		return Decision{Action: AskAgain}
	case *c.Again != c.Answer:
		return postpone("the host's head has changed during the check")
	}
	return conclude(kind)
}

// Finding is what a decision to conclude reports.
func (c *Case) Finding(kind model.FindingKind) model.Finding {
	f := model.Finding{Kind: kind, Basis: c.Basis.Basis(), Status: c.status()}
	if kind == model.Named || kind == model.Stalled {
		f.Head.Rev, f.Head.Commit = c.Answer.Rev, c.Answer.Commit
		f.Stands = c.Exhausted && c.Again != nil && *c.Again == c.Answer
	}
	return f
}

func (c *Case) isFuture() bool { return c.Answer.Rev.Time().Sub(c.Now) > verify.MaxRevAhead }

// Awaited is the rev that the stream must pass. It may never pass one in the future.
func (c *Case) Awaited() tid.TID {
	if c.isFuture() {
		return 0
	}
	return c.Answer.Rev
}

func (c *Case) badlySigned() bool {
	return c.BadSigning == Signing{c.Answer.Commit, c.Current.Identity.Key} && !c.Answer.Commit.IsZero()
}

// gapIsNewer reports that the stream has brought the host's answer, so that the evidence for that says nothing of what is parked now.
func (c *Case) gapIsNewer() bool {
	a := &c.Current
	askedAbout := a.Head == c.Basis.Head && c.Basis.ParkedRev > c.Basis.Head.Rev
	return !askedAbout && a.Head.Rev >= c.Answer.Rev && a.Parked > 0 && a.ParkedRev > a.Head.Rev
}

func (c *Case) judgeGap() Decision {
	streamIsPastGap := c.Evidence >= MovedOn && c.Current.Head == c.Basis.Head && c.Basis.ParkedRev > c.Basis.Head.Rev && !c.Current.Rereading
	switch {
	case c.isFuture() && (!c.Exhausted || c.Current.Parked == 0):
		return postpone("the host's clock is wrong: its head has a rev in the future")
	case c.badlySigned() && (!c.Exhausted || c.Current.Parked == 0):
		return postpone("the host's head is not signed with the directory's key")
	case c.gapIsNewer():
		return overtaken // a new check gives that gap its own wait
	case c.Evidence == CaughtUp || streamIsPastGap || c.givesUpOnStream():
	case c.Basis.ParkedRev <= c.Basis.Head.Rev && c.Current.ParkedRev > c.Current.Head.Rev:
		return overtaken // a new check has the parked commit as its proof
	case c.Evidence >= Stalled && c.Answer.Rev <= c.Current.Head.Rev && c.Current.Parked == 0: // the #sync passes over nothing
	case c.Evidence >= Stalled:
		return c.stall()
	default:
		return waitForStream
	}
	return Decision{Action: Resync}
}
