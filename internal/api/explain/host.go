package explain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
)

// Host explains the host that the evidence is about.
func Host(e Evidence) wire.Explanation {
	var f facts
	if h := e.Host; h != nil {
		reader, read := e.View.Node(h.Node)
		refusal := h.LastRefusal()
		f.add(true, "Status", "%s", h.Status)
		f.add(true, "Added", "%s", e.when(h.Added))
		f.add(read, "Read by", "%s", reader.Addr)
		f.add(h.Report.Connected, "Connected", "%s", e.when(h.Report.Since))
		f.add(!h.Report.LastEvent.IsZero(), "Last event", "%s", e.when(h.Report.LastEvent))
		f.add(h.Position.Cursor > 0, "Host's seq", "%d", h.Position.Cursor)
		f.add(h.Position.Epoch > 0, "Stream resets", "%d", h.Position.Epoch)
		f.add(true, "Accounts", "%s, of which %s await a check", humanize.Comma(h.Accounts), humanize.Comma(h.Marked))
		f.add(e.downWithHost(), "Taken down", "with its accounts")
		f.add(h.Limits.Accounts != 0, "Account limit", "%s", humanize.Comma(max(h.Limits.Accounts, 0)))
		f.add(h.Held > 0, "Held accounts", "%s", humanize.Comma(h.Held))
		f.add(h.Limits.EventsPerSecond > 0, "Rate limit", "%g events a second", h.Limits.EventsPerSecond)
		f.add(h.Report.Connected && h.Report.Problem != "", "Last problem", "%s", h.Report.Problem)
		f.add(refusal.Reason != "", "Last refused", "%s (%s, %s)", refusal.Reason, cmp.Or(refusal.DID, "no account"), e.when(refusal.At))
	}
	f.add(e.HeartbeatReply.DirectoryProblem != "", "Directory", "%s", e.HeartbeatReply.DirectoryProblem)
	v := e.judgeHost()
	if v.grade != stopped && e.refusesAll() {
		v = e.judgeRefusals()
	} else if d := e.Mismatches; v.grade == flowing && d.Accounts > 0 {
		v.state += fmt.Sprintf(" The commits of %s of its accounts are not relayed, such as those of %s: %s.", humanize.Comma(d.Accounts), d.Newest.DID, d.Newest.Reason)
		if 2*d.Accounts >= e.Host.Accounts {
			v.grade, v.next = stopped, "They wait for half a minute in case the directory is behind, and are then refused."
		}
	}
	if s := e.Foreign; s.Accounts > 0 {
		v.state += fmt.Sprintf(" It has sent commits of %s accounts for which the directory names another host, such as %s, and those are not relayed.", humanize.Comma(s.Accounts), s.Newest.DID)
		if v.grade == flowing && e.Host.Accounts == 0 {
			v.grade, v.next = stopped, "No account that the relay knows names it. A host's events count only under the name that its accounts' DID documents give."
		}
	}
	return v.explain(e.HostName, f)
}

func (e Evidence) downWithHost() bool {
	return slices.ContainsFunc(e.Accounts, func(a model.Account) bool { return slices.Contains(a.TakenDownWith(), e.HostName) })
}

// refusesAll takes a few refusals in a row for the trouble of single accounts.
func (e Evidence) refusesAll() bool { return e.Host.Report.RefusedInARow >= 5 }

func (e Evidence) judgeRefusals() verdict {
	report := e.Host.Report
	return verdict{stopped, fmt.Sprintf("The last %s events of %s were all refused: %s.", humanize.Comma(report.RefusedInARow), e.HostName, report.LastRefusal.Reason),
		"It is still read, and its next valid event is relayed. Its owner can see the reason in this relay's getHostStatus."}
}

func (e Evidence) judgeHost() verdict {
	name, h := e.HostName, e.Host
	ban := slices.IndexFunc(e.Policy.BannedDomains, func(domain string) bool { return hostname.Under(name, domain) })
	halts := e.HeartbeatReply.Halts(e.View)
	switch {
	case ban >= 0:
		domain := e.Policy.BannedDomains[ban]
		return verdict{stopped, name + " is under the banned domain " + domain + ".", "It is not read until you run `driftwood domains unban " + domain + "`."}
	case h == nil && e.Policy.CrawlClosed:
		return verdict{stopped, name + " is unknown, and requestCrawl is closed to new hosts.", "It is not read until you run `driftwood hosts add " + name + "`."}
	case h == nil:
		return verdict{stopped, name + " is unknown to this relay.", "It is read once it calls requestCrawl, or you run `driftwood hosts add " + name + "`."}
	case e.downWithHost():
		return verdict{stopped, name + " was taken down with its accounts.", "They stay down, even with its ban lifted, until you run `driftwood hosts restore " + name + "`."}
	case h.Banned:
		return verdict{stopped, name + " is banned.", "It is not read until you run `driftwood hosts unban " + name + "`."}
	case len(halts) > 0:
		return verdict{stopped, "The whole feed is halted, because " + halts[0].Cause + ".", "Events flow again, with none lost, once that is mended: see `driftwood cluster status`."}
	case slices.Contains(e.HeartbeatReply.Unstored, h.Node):
		return verdict{stopped, name + " is not relayed, because too few stores take the events of the node that reads it.",
			"Events flow again, with none lost, once its links to the stores or their disks are mended."}
	case h.Node == 0:
		return verdict{stopped, "No node reads " + name + " yet.", "The leader gives it to an ingest node as soon as one can take it: see `driftwood cluster status`."}
	case !h.Report.Connected:
		return e.judgeOffline()
	}
	return e.judgeConnected()
}

func (e Evidence) judgeOffline() verdict {
	report := e.Host.Report
	v := verdict{stopped, e.HostName + " is not connected yet.", "It is being dialled."}
	if report.Problem != "" {
		v.state = e.HostName + " is offline: " + report.Problem + "."
	}
	if report.NextDial.After(e.Now) {
		v.next = fmt.Sprintf("It is dialled again %s, or at once after `driftwood hosts add %s`.", e.when(report.NextDial), e.HostName)
	}
	v.next += " Reading resumes where it stopped."
	return v
}

func (e Evidence) judgeConnected() verdict {
	name, h := e.HostName, e.Host
	switch {
	case h.Report.Unreadable():
		return verdict{stopped, name + " is connected, but its last frame could not be read: " + h.Report.LastRefusal.Reason + ".",
			"Such frames are passed over. Its owner can see the reason in this relay's getHostStatus."}
	case h.Report.Throttle != 0:
		return verdict{delayed, name + " is throttled, because " + h.Report.Throttle.String() + ".", "Its events come late, in order." + relief(name, h.Report.Throttle)}
	case h.Held > 0:
		return verdict{flowing, fmt.Sprintf("%s has its limit of accounts, so %s newer ones are held.", name, humanize.Comma(h.Held)),
			"The others' events are relayed as they arrive. " + liftLimit(name)}
	case h.Report.Behind:
		return verdict{flowing, name + " is connected, and is catching up.", "Its events come late, in order, until the relay has caught up."}
	}
	return verdict{flowing, name + " is connected and up to date.", "Its events are relayed as they arrive."}
}

// relief is what an operator can do about a throttle.
func relief(host string, cause model.Throttle) string {
	switch cause {
	case model.ThrottleRate:
		return " To lift the limit, run `driftwood hosts limit " + host + " --rate 0`."
	case model.ThrottleDomain, model.ThrottleStranger:
		return " If you trust it, run `driftwood hosts add " + host + "`."
	case model.ThrottleQuota, model.ThrottleRoom:
		return " Add room or stores, or lower --retention. A host may fill a fifth of the free room in a burst, and `driftwood hosts list` shows what each has stored."
	}
	return ""
}

func liftLimit(host string) string {
	return "Held accounts are resynced once there is room: `driftwood hosts limit " + host + " --accounts 0` lifts the limit."
}
