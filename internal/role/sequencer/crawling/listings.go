package crawling

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// ReportHosts answers control.ReportHosts.
func (l *Leader) ReportHosts(_ context.Context, reports *[]model.HostReport) (*control.None, error) {
	current := (*reports)[:0]
	for _, report := range *reports {
		name, dormant := l.State.HostNameAndDormancy(report.Host)
		if name == "" || cmp.Or(report.Name, name) != name {
			continue
		}
		report.Name = name // which shares its memory
		current = append(current, report)
		if dormant && report.Connected {
			l.reports.noteWoken(report.Host)
		}
	}
	l.reports.put(current)
	return &control.None{}, nil
}

func (l *Leader) describe(h model.Host) control.HostInfo {
	info := control.HostInfo{Host: h, Status: l.reports.status(&h), Report: l.reports.shown(&h)}
	info.Report.Connected = info.Report.Connected && !h.Banned
	return info
}

// GetHost answers control.GetHost.
func (l *Leader) GetHost(_ context.Context, name *string) (*control.HostInfo, error) {
	h, known := l.State.Host(*name)
	if !known {
		return nil, fmt.Errorf("host %s: %w", *name, control.ErrNotFound)
	}
	return new(l.describe(h)), nil
}

// ListHosts answers control.ListHosts.
func (l *Leader) ListHosts(_ context.Context, q *control.HostQuery) (*control.HostPage, error) {
	page, limit := new(control.HostPage), control.PageLimit(q.Limit)
	var least *model.Host // a page of hosts at least as busy is in hand
	keepBusiest := func() {
		slices.SortStableFunc(page.Hosts, func(a, b control.HostInfo) int { return model.BusiestFirst(a.Host, b.Host) })
		page.Hosts = page.Hosts[:min(len(page.Hosts), limit)]
	}
	for h := range l.State.Hosts(q.After) {
		switch {
		case !strings.Contains(h.Name, q.Search), q.Status != "" && l.reports.status(&h) != q.Status:
			continue
		case q.Limited && h.OwnLimits == model.Limits{}, q.RefusedFor != "" && !l.reports.latelyRefused(&h, q.RefusedFor):
			continue
		case least != nil && model.BusiestFirst(h, *least) >= 0:
			continue
		case !q.Busiest && len(page.Hosts) == limit:
			page.Next = page.Hosts[limit-1].ID
			return page, nil
		case len(page.Hosts) == 2*limit:
			keepBusiest()
			least = new(page.Hosts[limit-1].Host)
		}
		page.Hosts = append(page.Hosts, l.describe(h))
	}
	if q.Busiest {
		keepBusiest()
	}
	return page, nil
}

// Crawl answers control.CrawlHosts.
func (l *Leader) Crawl(ctx context.Context, c *control.Crawl) (*control.Crawled, error) {
	if err := l.checkRoomFor(c.Names); err != nil {
		return nil, err
	}
	result, err := l.Commit(ctx, &state.Command{Crawl: c})
	if result == nil || (err != nil && len(c.Names) == 1) {
		return nil, err
	}
	return &control.Crawled{Added: result.Added}, nil
}

// ImportSettings answers control.ImportSettings.
func (l *Leader) ImportSettings(ctx context.Context, settings *control.Import) (*control.Crawled, error) {
	var names []string
	for _, h := range settings.Hosts {
		names = append(names, h.Name)
	}
	if err := l.checkRoomFor(names); err != nil {
		return nil, err
	}
	result, err := l.Commit(ctx, &state.Command{Import: settings})
	if err != nil {
		return nil, err
	}
	return &control.Crawled{Added: result.Added}, nil
}
