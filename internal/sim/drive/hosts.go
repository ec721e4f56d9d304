package drive

import (
	"cmp"
	"context"
	"time"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/record"
)

// askHostStatus notes what the relay says of its hosts. A relay that does not answer is judged by what it last said.
func (r *run) askHostStatus(ctx context.Context) {
	if !r.Scenario.Expect.HostStatus {
		return
	}
	hosts, _ := r.nodes[0].Hosts(ctx)
	for _, h := range hosts {
		r.hostReports[h.Hostname] = check.HostReport{
			Offline: h.Status == "offline", Problem: cmp.Or(h.Problem, r.hostReports[h.Hostname].Problem),
			RefusedDID: h.LastRefusal.DID, Refusal: h.LastRefusal.Reason,
		}
	}
}

// judgeHostStatus gives the relay time, since it refuses some events only once the directory has had time to catch up.
func (r *run) judgeHostStatus(ctx context.Context, ledger *record.Ledger) {
	if !r.Scenario.Expect.HostStatus {
		return
	}
	for deadline := time.Now().Add(r.Scenario.Expect.Settle); time.Now().Before(deadline); {
		var findings check.Findings
		r.askHostStatus(ctx)
		check.JudgeHostStatus(ledger, r.hostReports, &findings)
		if len(findings.Violations()) == 0 || pace.Sleep(ctx, time.Second) != nil {
			break
		}
	}
	check.JudgeHostStatus(ledger, r.hostReports, &r.findings)
}
