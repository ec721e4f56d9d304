package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/control"
	"driftwood.example/driftwood/internal/model"
	"driftwood.example/driftwood/internal/sequencer/state"
)

const idleAfter = time.Hour

func pageLimit(limit int) int {
	if limit < 1 || limit > control.MaxPage {
		return control.MaxPage
	}
	return limit
}

func (o *office) reportHosts(_ context.Context, reports *[]model.HostReport) (*control.None, error) {
	for _, report := range *reports {
		o.reports.Store(report.Host, report)
	}
	return &control.None{}, nil
}

func (o *office) describe(h model.Host) control.HostInfo {
	info := control.HostInfo{Host: h, Status: control.HostActive}
	if report, ok := o.reports.Load(h.ID); ok {
		info.Report = report.(model.HostReport)
	}
	switch {
	case h.Banned:
		info.Status, info.Report.Connected = control.HostBanned, false
	case !info.Report.Connected:
		info.Status = control.HostOffline
	case h.Throttled() || (h.Rate() > 0 && info.Report.Paused):
		info.Status = control.HostThrottled
	case h.Load == 0 && time.Since(info.Report.LastEvent) > idleAfter:
		info.Status = control.HostIdle
	}
	return info
}

func (o *office) getHost(_ context.Context, name *string) (*control.HostInfo, error) {
	h, known := o.state.Host(*name)
	if !known {
		return nil, fmt.Errorf("host %s: %w", *name, control.ErrNotFound)
	}
	return new(o.describe(h)), nil
}

func (o *office) listHosts(_ context.Context, q *control.HostQuery) (*control.HostPage, error) {
	page, limit := new(control.HostPage), pageLimit(q.Limit)
	keepBusiest := func() {
		slices.SortStableFunc(page.Hosts, func(a, b control.HostInfo) int { return model.BusiestFirst(a.Host, b.Host) })
		page.Hosts = page.Hosts[:min(len(page.Hosts), limit)]
	}
	o.state.EachHost(q.After, func(h model.Host) bool {
		if !strings.Contains(h.Name, q.Search) {
			return true
		}
		info := o.describe(h)
		switch {
		case info.Status != cmp.Or(q.Status, info.Status):
			return true
		case !q.Busiest && len(page.Hosts) == limit:
			page.Next = page.Hosts[limit-1].ID
			return false
		case len(page.Hosts) == 2*limit:
			keepBusiest()
		}
		page.Hosts = append(page.Hosts, info)
		return true
	})
	if q.Busiest {
		keepBusiest()
	}
	return page, nil
}

func (o *office) listAccounts(_ context.Context, p *control.Page) (*control.AccountPage, error) {
	return o.state.ListAccounts(&control.Page{After: p.After, Limit: pageLimit(p.Limit)})
}

func (o *office) listTakedowns(_ context.Context, p *control.Page) (*control.AccountPage, error) {
	return o.state.Takedowns(&control.Page{After: p.After, Limit: pageLimit(p.Limit)})
}

func (o *office) policy(context.Context, *control.None) (*control.Policy, error) {
	return new(o.state.Policy()), nil
}

func (o *office) admissible(_ context.Context, name *string) (*control.None, error) {
	return &control.None{}, o.state.Admissible(*name)
}

func (o *office) crawl(ctx context.Context, c *control.Crawl) (*control.Crawled, error) {
	result, err := o.commit(ctx, &state.Command{Crawl: c})
	if result == nil || (err != nil && len(c.Names) == 1) {
		return nil, err
	}
	return &control.Crawled{Added: result.Added}, nil
}
