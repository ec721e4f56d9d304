package admin

import (
	"cmp"
	"context"
	"net/http"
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

func (a *API) hosts(r *http.Request) (any, error) {
	query, err := web.HostQuery(r)
	if err != nil {
		return nil, err
	}
	given := r.URL.Query()
	query.Search = strings.ToLower(strings.TrimSpace(given.Get("search")))
	if name, err := hostname.Normalize(query.Search, true); err == nil { // such as a pasted URL
		query.Search = name
	}
	query.Status, query.Busiest = control.HostStatus(given.Get("status")), given.Get("order") == "busiest"
	query.RefusedFor = given.Get("refused")
	if query.Status != "" && !slices.Contains(hostStatuses, query.Status) {
		return nil, web.Invalid("status must be one of %v", hostStatuses)
	}
	page, err := web.Ask(r.Context(), a.Control, control.ListHosts, query)
	if err != nil {
		return nil, err
	}
	list, view := wire.Hosts{Hosts: make([]wire.Host, len(page.Hosts)), Cursor: web.HostCursor(page)}, a.Control.View()
	for i, h := range page.Hosts {
		list.Hosts[i] = describeHost(h, view)
	}
	return list, nil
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
		host.Problem = h.Report.Throttle.String()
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

	PerSecondEventRate, PerHourEventRate, PerDayEventRate referenceRate
}

type referenceRate struct{ Max, Window float64 }

func (a *API) everyHost(r *http.Request) (any, error) {
	hosts := []referenceHost{}
	err := a.eachHost(r.Context(), control.HostQuery{}, func(h *control.HostInfo) bool {
		hosts = append(hosts, referenceHost{
			ID: h.ID, CreatedAt: h.Added.UTC(), Host: h.Name, SSL: strings.HasPrefix(a.Outbound.HostURL(h.Name), "https:"), Cursor: h.Position.Cursor,
			Registered: !h.Banned, Blocked: h.Banned, HasActiveConnection: h.Report.Connected,
			RepoCount: h.Accounts, UserCount: h.Accounts, RepoLimit: shownLimit(h.Limits.Accounts),
			PerSecondEventRate: referenceRate{cmp.Or(h.Limits.EventsPerSecond, -1), 1},
			PerHourEventRate:   referenceRate{-1, 3600}, PerDayEventRate: referenceRate{-1, 86400},
		})
		return true
	})
	return hosts, err
}

// eachHost visits the hosts that a query finds, until visit returns false.
func (a *API) eachHost(ctx context.Context, query control.HostQuery, visit func(*control.HostInfo) bool) error {
	for {
		page, err := web.Ask(ctx, a.Control, control.ListHosts, query)
		if err != nil {
			return err
		}
		for i := range page.Hosts {
			if !visit(&page.Hosts[i]) {
				return nil
			}
		}
		query.After = page.Next
		if page.Next == 0 {
			return nil
		}
	}
}
