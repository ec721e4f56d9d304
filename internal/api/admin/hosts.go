package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
	"driftwood.example/driftwood/internal/outside/outbound"
)

// checkTime is how long a host that is added has to describe itself.
const checkTime = 3 * time.Second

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

// addHost takes any host that is not banned. With check=true it first asks the host, and refuses a relay, which would never be read.
func (a *api) addHost(c *web.Call) any {
	host, answer := c.Hostname(web.Body[struct{ Hostname string }](c).Hostname), done
	if c.Query("check") == "true" {
		answer.Caveat = checkHost(c, host)
	}
	a.record(c, host)
	web.Ask(c, control.CrawlHosts, control.Crawl{Names: []string{host}, ByOperator: true})
	answer.Saving = saving(c)
	return answer
}

// checkHost gives a caveat for a host that does not answer, since an operator may add one before it is up.
func checkHost(c *web.Call, host string) (caveat string) {
	known := c.FindHost(host)
	isUnder := func(domain string) bool { return hostname.Under(host, domain) }
	if isBanned := known != nil && known.Banned || slices.ContainsFunc(policy(c).BannedDomains, isUnder); isBanned || !c.OK() {
		return "" // the call fails, and nothing is sent to the host
	}
	ctx, cancel := context.WithTimeout(c.Context(), checkTime)
	defer cancel()
	err := c.Outbound.DescribeServer(ctx, host)
	c.Require(!errors.Is(err, outbound.ErrIsRelay), "%s was not added: %s. To read its hosts, use `driftwood hosts import`", host, outbound.ErrIsRelay)
	if err == nil {
		return ""
	}
	return fmt.Sprintf("%s does not answer as a host now (%s). It is dialled all the same, and `driftwood explain %[1]s` tells whether it is read",
		host, outbound.Printable(err.Error()))
}

func describeHost(h control.HostInfo, view *model.View) wire.Host {
	reader, _ := view.Node(h.Node)
	refusal := h.LastRefusal()
	host := wire.Host{
		Hostname: h.Name, Status: string(h.Status), Added: h.Added.UTC(), Node: reader.Addr, Seq: max(h.Position.Cursor, 0),
		Accounts: h.Accounts, Marked: h.Marked, Held: h.Held, Stored: h.Report.Stored, AccountLimit: shownLimit(h.Limits.Accounts), RateLimit: h.Limits.EventsPerSecond,
		StrangerUnder: h.Domain, Behind: h.Report.Behind, LastEvent: h.Report.LastEvent.UTC(),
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
	// The reference relay does not know these.
	TakenDown, BlockedForDomain bool `json:",omitempty"`

	PerSecondEventRate, PerHourEventRate, PerDayEventRate referenceRate
}

type referenceRate struct{ Max, Window float64 }

func everyHost(c *web.Call) any {
	dropping := policy(c).Dropping
	return wire.List(allHosts(c, control.HostQuery{}, math.MaxInt), func(h control.HostInfo) referenceHost {
		return referenceHost{
			ID: h.ID, CreatedAt: h.Added.UTC(), Host: h.Name, SSL: strings.HasPrefix(c.Outbound.HostURL(h.Name), "https:"), Cursor: h.Position.Cursor,
			Registered: !h.Banned, Blocked: h.Banned, BlockedForDomain: h.BannedForDomain, TakenDown: isDropping(&h.Host, dropping), HasActiveConnection: h.Report.Connected,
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
