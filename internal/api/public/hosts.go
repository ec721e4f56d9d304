package public

import (
	"net/http"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
)

type hostStatus struct {
	Hostname     string             `json:"hostname"`
	Seq          int64              `json:"seq,omitempty"`
	AccountCount int64              `json:"accountCount"`
	Status       control.HostStatus `json:"status"`
}

// hostDiagnosis adds, for a host's owner, why its events may not come through.
type hostDiagnosis struct {
	hostStatus
	Problem     string       `json:"problem,omitempty"`
	LastRefusal wire.Refusal `json:"lastRefusal,omitzero"`
}

type hostList struct {
	Cursor string       `json:"cursor,omitempty"`
	Hosts  []hostStatus `json:"hosts"`
}

func describeHost(h control.HostInfo) hostStatus {
	return hostStatus{Hostname: h.Name, Seq: max(h.Position.Cursor, 0), AccountCount: h.Accounts, Status: h.Status}
}

func listHosts(c *web.Call) any {
	page := web.Ask(c, control.ListHosts, c.HostQuery())
	return hostList{Cursor: web.HostCursor(page), Hosts: wire.List(page.Hosts, describeHost)}
}

func getHostStatus(c *web.Call) any {
	name := c.Hostname(c.Query("hostname"))
	h := c.FindHost(name)
	if h == nil {
		return web.Errorf(http.StatusNotFound, "HostNotFound", "this relay does not know %s", name)
	}
	refusal := h.Report.LastRefusal
	answer := hostDiagnosis{hostStatus: describeHost(*h), LastRefusal: wire.Refusal{At: refusal.At, DID: refusal.DID, Reason: refusal.Reason}}
	switch {
	case h.Status == control.HostBanned:
	case !h.Report.Connected:
		answer.Problem = web.WithoutAddresses(h.Report.Problem)
	case h.Report.Unreadable():
		answer.Problem = "its frames cannot be read: " + refusal.Reason
	default:
		answer.Problem = h.WhyThrottled()
	}
	return answer
}
