package admin

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
)

var hostStatuses = []control.HostStatus{control.HostActive, control.HostIdle, control.HostOffline, control.HostThrottled, control.HostBanned}

func listHosts(c *web.Call) any {
	query := c.HostQuery()
	query.Search = strings.ToLower(strings.TrimSpace(c.Query("search")))
	if name, err := hostname.Normalize(query.Search, true); err == nil { // such as a pasted URL
		query.Search = name
	}
	query.Status, query.Busiest, query.RefusedFor = control.HostStatus(c.Query("status")), c.Query("order") == "busiest", c.Query("refused")
	c.Require(query.Status == "" || slices.Contains(hostStatuses, query.Status), "status must be one of %v", hostStatuses)
	page, view := web.Ask(c, control.ListHosts, query), c.Control.View()
	return wire.Hosts{Hosts: wire.List(page.Hosts, func(h control.HostInfo) wire.Host { return describeHost(h, view) }), Cursor: web.HostCursor(page)}
}

// addHost takes any host that is not banned.
func (a *api) addHost(c *web.Call) any {
	host := c.Hostname(web.Body[struct{ Hostname string }](c).Hostname)
	web.Ask(c, control.CrawlHosts, control.Crawl{Names: []string{host}, ByOperator: true})
	a.record(c, host)
	return wire.Done{Success: done.Success, Saving: saving(c)}
}

func describeHost(h control.HostInfo, view *model.View) wire.Host {
	reader, _ := view.Node(h.Node)
	refusal := h.LastRefusal()
	host := wire.Host{
		Hostname: h.Name, Status: string(h.Status), Added: h.Added.UTC(), Node: reader.Addr, Seq: max(h.Position.Cursor, 0),
		Accounts: h.Accounts, Marked: h.Marked, Held: h.Held, Stored: h.Report.Stored, AccountLimit: shownLimit(h.Limits.Accounts), RateLimit: h.Limits.EventsPerSecond,
		Behind: h.Report.Behind, LastEvent: h.Report.LastEvent.UTC(),
		LastRefusal: wire.Refusal{At: refusal.At.UTC(), DID: refusal.DID, Reason: refusal.Reason},
	}
	if h.Status == control.HostThrottled {
		host.Problem = h.WhyThrottled()
	}
	if h.Status == control.HostOffline {
		host.Problem, host.NextDial = h.Report.Problem, h.Report.NextDial.UTC()
	}
	return host
}

// referenceHost is an entry of /admin/pds/list. A Max of -1 means no limit.
type referenceHost struct {
	ID                   model.HostID
	CreatedAt            time.Time
	Host                 string
	SSL                  bool
	Cursor               int64
	Registered, Blocked  bool
	RepoCount, RepoLimit int64
	UserCount            int64
	HasActiveConnection  bool
	TakenDown            bool `json:",omitempty"` // which the reference relay does not know

	PerSecondEventRate, PerHourEventRate, PerDayEventRate referenceRate
}

type referenceRate struct{ Max, Window float64 }

func everyHost(c *web.Call) any {
	dropping := policy(c).Dropping
	return wire.List(allHosts(c, control.HostQuery{}, math.MaxInt), func(h control.HostInfo) referenceHost {
		return referenceHost{
			ID: h.ID, CreatedAt: h.Added.UTC(), Host: h.Name, SSL: strings.HasPrefix(c.Outbound.HostURL(h.Name), "https:"), Cursor: h.Position.Cursor,
			Registered: !h.Banned, Blocked: h.Banned, TakenDown: isDropping(&h.Host, dropping), HasActiveConnection: h.Report.Connected,
			RepoCount: h.Accounts, UserCount: h.Accounts, RepoLimit: shownLimit(h.Limits.Accounts),
			PerSecondEventRate: referenceRate{cmp.Or(h.Limits.EventsPerSecond, -1), 1},
			PerHourEventRate:   referenceRate{-1, 3600}, PerDayEventRate: referenceRate{-1, 86400},
		}
	})
}

// allHosts pages through the hosts that a query finds, until it has enough.
func allHosts(c *web.Call, query control.HostQuery, enough int) (hosts []control.HostInfo) {
	for more := true; more && len(hosts) < enough; {
		page := web.Ask(c, control.ListHosts, query)
		hosts, query.After, more = append(hosts, page.Hosts...), page.Next, page.Next != 0
	}
	return hosts
}
