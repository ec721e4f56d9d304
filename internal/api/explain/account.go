package explain

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Account explains an account. The evidence is about the host that the directory names for it.
func Account(a *model.Account, e Evidence) wire.Explanation {
	var f facts
	status, exists := a.Status(), a.Identity.Exists()
	f.add(exists || a.TakenDown, "Status", "%s", cmp.Or(status.Reason, map[bool]string{false: "active", true: "inactive"}[status.Inactive]))
	f.add(a.TakenDown, "Taken down", "by an operator of this relay")
	f.add(exists, "Host", "%s", a.Identity.Host)
	f.add(exists, "Signing key", "%s", a.Identity.Key)
	f.add(!a.Resolved.IsZero(), "Looked up", "%s", e.when(a.Resolved))
	f.add(a.Head.Rev != 0, "Last rev", "%s (%s)", a.Head.Rev, e.when(a.Head.Rev.Time()))
	f.add(a.Head.Rev != 0, "Last commit", "%s", a.Head.Commit)
	f.add(a.Parked > 0, "Parked", "%d valid commits up to rev %s, which wait for the ones before them", a.Parked, a.ParkedRev)
	f.add(a.Trouble != "", "Last trouble", "%s (%s)", a.Trouble, e.when(a.TroubleAt))
	if e.Host != nil {
		refusal := e.Host.LastRefusal()
		f.add(refusal.DID == a.DID, "Last refused", "%s (%s)", refusal.Reason, e.when(refusal.At))
	}
	if r := e.Repair; r != nil {
		f.add(r.Fetched > 0, "Fetched", "%s", humanize.Bytes(uint64(r.Fetched)))
		f.add(r.LastError != "", "Last attempt", "%s (%d so far)", r.LastError, r.Attempts)
	}
	f.add(e.HeartbeatReply.DirectoryProblem != "", "Directory", "%s", e.HeartbeatReply.DirectoryProblem)
	return e.judgeAccount(a).explain(a.DID, f)
}

func (e Evidence) judgeAccount(a *model.Account) verdict {
	host := e.judgeHost()
	switch {
	case a.WithHost:
		return verdict{stopped, "An operator of this relay took the account down with " + strings.Join(a.TakenDownWith(), " and ") + ".",
			"Its commits are dropped until you run `driftwood hosts restore " + strings.Join(a.TakenDownWith(), "` and `driftwood hosts restore ") + "`."}
	case a.TakenDown && !e.Redacted.IsZero():
		return verdict{stopped, "An operator of this relay redacted the account (" + e.when(e.Redacted) + "), so its earlier events replay as takedowns.",
			"Its commits are dropped until you run `driftwood accounts restore " + a.DID + "`. That resyncs it, and brings no earlier event back."}
	case a.TakenDown:
		return verdict{stopped, "An operator of this relay took the account down.",
			"Its commits are dropped until you run `driftwood accounts restore " + a.DID + "`. It is resynced then if it missed any."}
	case !a.Identity.Exists():
		return e.judgeHomeless(a)
	case a.Held:
		return verdict{stopped, "The account is held, because it turned up when " + a.Identity.Host + " had its limit of accounts.", liftLimit(a.Identity.Host)}
	case e.lastMismatches(a) && e.Mismatches.From != a.Identity.Host:
		return verdict{stopped, "The account's last commit is not relayed: it came from " + e.Mismatches.From + ", and the directory names " + a.Identity.Host + ".",
			"Commits from " + e.Mismatches.From + " are refused until the account's DID document names it."}
	case host.grade == stopped:
		return verdict{stopped, "The account waits for its host. " + host.state, host.next}
	case a.Refused && strings.HasSuffix(a.Trouble, "is taken down"):
		return verdict{delayed, "The account wrote while it was taken down.", e.nextCheck()}
	case a.Refused:
		return verdict{stopped, "The account's last event was not relayed: " + a.Trouble + ".", e.afterRefusal(a)}
	case e.lastMismatches(a) || e.reportsMismatch(a):
		return verdict{stopped, "The account's last commit is not relayed: " + cmp.Or(e.Mismatches.Newest, e.Host.Report.LastMismatch).Reason + ".",
			"It waits for half a minute in case the directory is behind, and is then refused."}
	case a.StatusUnknown:
		return verdict{stopped, "The account has been let back in, and is not announced until its host has given its status.",
			e.nextCheck() + " To announce its last known status now, run `driftwood accounts restore " + a.DID + "`."}
	case !a.Stalled.IsZero():
		return verdict{stopped, "Its host names a commit that its stream has not brought, so consumers were told " + e.when(a.Stalled) + " that it is desynchronized.",
			"It goes on once the stream brings that commit, or shows it lost. A #sync then stands in for it."}
	case a.Mark != 0:
		if a.Parked > 0 || a.HostStatus.Inactive || a.Rewound || e.Repair != nil && e.Repair.LastError != "" {
			host.grade = stopped
		} else if host.grade == flowing {
			host.grade = delayed
		}
		return verdict{host.grade, "The account awaits a check against its host: " + a.Trouble + ".", e.nextCheck()}
	case a.HostStatus.Inactive:
		return verdict{stopped, "Its host says that the account is " + cmp.Or(a.HostStatus.Reason, "inactive") + ".", "Its commits flow again once the host announces that it is active."}
	case a.Rewound:
		return verdict{stopped, "Its host has gone back to a rev that is not above the last one relayed.", "The account is resynced at its first commit with a higher rev."}
	case e.refusesAll() && e.Host.Report.LastRefusal.DID == a.DID:
		return e.judgeRefusals()
	case host.grade == delayed:
		return verdict{delayed, "The account waits for its host. " + host.state, host.next}
	case e.refusesAll(): // other accounts' refusals keep out no valid event of this one
		return verdict{flowing, "Nothing holds the account back. " + e.judgeRefusals().state, host.next}
	case e.lacksCommit(a):
		return verdict{delayed, fmt.Sprintf("Its host has a commit of rev %s (%s) that the relay lacks. %s", e.HostRev, e.when(e.HostRev.Time()), host.state),
			"If the host's stream has left it out, the account is resynced at its next commit, or after the next sweep if the host's list shows it."}
	case e.Debt.Owed() && !e.Debt.Headless:
		return verdict{flowing, "The account's commits flow, but apps and backfills are still owed its records. " + host.state,
			"They follow once its host gives a whole export that verifies. If that takes long, the log of the node that reads the host says why."}
	case a.Head.Rev == 0:
		return verdict{flowing, "No commit of the account has been relayed yet. " + host.state, "Its first valid commit starts its chain."}
	}
	return verdict{flowing, "The account is in step. " + host.state, host.next}
}

// mismatchLasts is a little longer than ingest waits for the directory to change its answer.
const mismatchLasts = 45 * time.Second

// onItsWay is how long a commit may take to arrive.
const onItsWay = 5 * time.Second

func (e Evidence) lacksCommit(a *model.Account) bool {
	rev, _ := a.Latest()
	return rev != 0 && e.HostRev > rev && e.Now.Sub(e.HostRev.Time()) > onItsWay
}

// lastMismatches reports whether the account's last commit is held back. Anyone can write a rev, so one that is ahead counts as of its arrival.
func (e Evidence) lastMismatches(a *model.Account) bool {
	return isLast(e.Mismatches.Newest, a)
}

func isLast(mismatch model.Refusal, a *model.Account) bool {
	known := max(a.Head.Rev, a.ParkedRev)
	return mismatch.Rev > known && (mismatch.At.IsZero() || !known.Time().After(mismatch.At))
}

// reportsMismatch goes by the host's report, which names only one account. It serves where the host's reader cannot be asked.
func (e Evidence) reportsMismatch(a *model.Account) bool {
	mismatch := e.Host.Report.LastMismatch
	return mismatch.DID == a.DID && isLast(mismatch, a) && e.Now.Sub(mismatch.At) < mismatchLasts
}

func (e Evidence) afterRefusal(a *model.Account) string {
	const next = "It flows again once its host sends a commit that verifies with the directory's key."
	if a.Mark == 0 {
		return next
	}
	return next + " " + e.nextCheck()
}

func (e Evidence) judgeHomeless(a *model.Account) verdict {
	switch {
	case !a.Resolved.IsZero():
		return verdict{stopped, "The directory gives no usable host and signing key for this DID.", "Its events are refused until its DID document names both."}
	case e.HeartbeatReply.DirectoryProblem != "":
		return verdict{stopped, "The account is new to this relay, and the directory does not answer.", "Any events of it wait, and flow once the directory answers."}
	}
	return verdict{stopped, "This relay has accepted no event of the account.",
		"It is picked up at its next event, if its host is read and the directory at --plc-url knows it. Find the host in its DID document, and run `driftwood explain HOST`."}
}

func (e Evidence) nextCheck() string {
	const outcome = "If the host has commits that the relay lacks, the repository is fetched and verified, and a #sync goes out."
	switch r := e.Repair; {
	case r == nil:
		return "The check waits its turn. " + outcome
	case r.NextTry.After(e.Now):
		return fmt.Sprintf("The check is tried again %s. %s", e.when(r.NextTry), outcome)
	default:
		return fmt.Sprintf("The relay is %s. %s", r.Stage, outcome)
	}
}
