package policy

import (
	"strings"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Suspect reports whether a host's listing of an account calls for a check. One that is under way does not make up for it, since its answer may be older.
// An account with no head here matters only if it wrote after the host was added, or has changed since we listed it.
func Suspect(a *model.Account, listed Answer, host model.Host) bool {
	switch isHome := a.Identity.Host == host.Name; {
	case a.Head.Rev == 0 && a.StatusSeq == 0 && (a.Listed.Rev == 0 || !isHome):
		return !a.Held && !listed.Status.Inactive && wroteAt(host, a, listed) // one that is held is listed instead
	case !isHome: // no change feed shows the move of a did:web
		return strings.HasPrefix(a.DID, "did:web:") && !listed.Status.Inactive && listed.Rev > a.Head.Rev
	case !listed.Status.AddsNothingTo(a.HostStatus) || a.Hint.Listed != 0:
		return true
	case listed.Status.Inactive:
		return false
	case a.Head.Rev == 0:
		return wroteAt(host, a, listed) || leftListed(a, listed) || mayBeNew(a, listed)
	case a.Rewound:
		return true
	}
	if listed.Commit.IsZero() {
		return listed.Rev != 0 && listed.Rev != a.Head.Rev
	}
	return listed.Commit != a.Head.Commit
}

// wroteAt reports a head that the host's stream should have brought. One that the account came with is none.
func wroteAt(host model.Host, a *model.Account, listed Answer) bool {
	cameWithIt := a.Moved && a.Listed.Rev != 0 && a.Identity.Host == host.Name && !leftListed(a, listed)
	return !cameWithIt && listed.Rev.Time().After(host.Added)
}

// MayHideHead reports an account that consumers have as active and in step, so that a head which no list shows would go unseen.
func MayHideHead(a *model.Account) bool {
	rev, _ := a.Latest()
	return rev != 0 && a.Mark == 0 && !a.Status().Inactive
}

// ShowsHiddenHead reports a head, named by the host, that calls for a check. One from before the host was added is no news:
// whoever has fetched the account has it, though the list may name another for good.
func ShowsHiddenHead(a *model.Account, named Answer, host model.Host) bool {
	rev, commit := a.Latest()
	return named.Rev > rev && named.Commit != commit && (a.Head.Rev != 0 || named.Rev.Time().After(host.Added))
}

// Missing reports whether an account's absence from its host's list calls for a check.
func Missing(a *model.Account) bool {
	return !a.HostStatus.Inactive && (a.Head.Rev != 0 || a.StatusSeq != 0 || a.Listed.Rev != 0)
}

// mayBeNew reports a head whose rev tells no age, of an account that we first heard of from its host's stream.
// A refused commit with a clock's rev cannot have been that head, or have come before it.
func mayBeNew(a *model.Account, now Answer) bool {
	refusedIt := a.Refused && model.IsCounter(a.RefusedRev)
	return model.IsCounter(now.Rev) && a.Listed.Rev == 0 && (a.StatusSeq != 0 || refusedIt)
}

// leftListed reports that an active account has moved on from the head that we list for it.
func leftListed(a *model.Account, now Answer) bool {
	return a.Listed.Rev != 0 && !now.Status.Inactive && now.Rev != 0 && now.Rev != a.Listed.Rev && now.Commit != a.Listed.Commit
}

// StillSuspect is Suspect after the stream has had its turn. The listing is by then older than what the stream brought.
func StillSuspect(before, now *model.Account, listed Answer, host model.Host) bool {
	unchanged := before.Head == now.Head && before.StatusSeq == now.StatusSeq
	headHidden := listed.Status.Inactive && !now.HostStatus.Inactive && before.Head == now.Head // and so it was not compared
	return Suspect(now, listed, host) && (unchanged || headHidden || listed.Rev > now.Head.Rev)
}

// Step is what a sweep does about an entry of a host's list.
type Step uint8

const (
	// Pass leaves the account as it is.
	Pass Step = iota
	// Check has it checked, unless the stream explains the difference.
	Check
	// Note records the listing, for listRepos.
	Note
	// Learn looks it up first.
	Learn
)

// Compare holds an entry of a host's list against what we have.
func Compare(a *model.Account, listed Answer, host model.Host) Step {
	switch {
	case Suspect(a, listed, host):
		return Check
	case !Unnoted(a, listed):
	case a.Identity.Host == host.Name:
		return Note
	case a.Resolved.IsZero():
		return Learn
	}
	return Pass
}

// Unnoted reports whether a listing is news of an account that has no head here. Even one that gives no head says that the account exists.
func Unnoted(a *model.Account, listed Answer) bool {
	if listed.Rev == 0 || listed.Commit.IsZero() {
		return a.Head.Rev == 0 && a.Listed.Rev == 0 && !listed.Status.Inactive
	}
	if listed.Commit == a.Listed.Commit { // an import makes up a later rev for it
		listed.Rev = min(listed.Rev, a.Listed.Rev)
	}
	return a.Head.Rev == 0 && a.Mark == 0 && a.Listed != listed.Listed()
}
