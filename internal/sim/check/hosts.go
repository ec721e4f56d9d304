package check

import (
	"slices"

	"driftwood.example/driftwood/internal/sim/record"
)

// HostReport is what a relay said of a host.
type HostReport struct {
	Offline bool
	// Problem is the last reason that was given for its being offline, at any time in the run.
	Problem string
	// RefusedDID and Refusal describe the last event that was refused.
	RefusedDID, Refusal string
}

// outOfReach are the misbehaviours during which no relay can read a host.
var outOfReach = []string{"host/vanish", "host/half_open", "host/html", "host/relay"}

// JudgeHostStatus compares a relay's reports, by host name, with what the hosts did.
func JudgeHostStatus(ledger *record.Ledger, reports map[string]HostReport, findings *Findings) {
	forbidden := map[uint32][]uint32{} // by host, the accounts whose events must be refused
	for i := range ledger.Events {
		if e := &ledger.Events[i]; e.Verdict >= record.Forged {
			forbidden[e.Host] = append(forbidden[e.Host], e.Account)
		}
	}
	for _, host := range ledger.Hosts {
		report, listed := reports[host.Name]
		refused, named := ledger.Account(report.RefusedDID)
		isRelay := host.Fault == "host/relay"
		switch accounts := forbidden[host.Index]; {
		case !listed && isRelay: // it was turned away at the door
		case !listed || report.Offline != isRelay:
			findings.Add(HostStatus, "%s [%s] ends with listed=%t, offline=%t", host.Name, host.Fault, listed, report.Offline)
		case slices.Contains(outOfReach, host.Fault) && report.Problem == "":
			findings.Add(HostStatus, "%s [%s] was never shown as offline with a reason", host.Name, host.Fault)
		case len(accounts) > 0 && !isRelay && (report.Refusal == "" || !named || !slices.Contains(accounts, refused)):
			findings.Add(HostStatus, "%s sent events that must be refused, and its last refusal is %q for %q", host.Name, report.Refusal, report.RefusedDID)
		case len(accounts) == 0 && report.Refusal != "" && !hadFault(ledger, refused):
			findings.Add(HostStatus, "%s shows the refusal %q for %q, which did nothing wrong", host.Name, report.Refusal, report.RefusedDID)
		}
	}
}

func hadFault(ledger *record.Ledger, account uint32) bool {
	return slices.ContainsFunc(ledger.Faults, func(f record.Fault) bool { return f.Account == account })
}
