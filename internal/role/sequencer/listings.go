package sequencer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func pageLimit(limit int) int {
	if limit < 1 || limit > control.MaxPage {
		return control.MaxPage
	}
	return limit
}

func (o *leadership) reportHosts(_ context.Context, reports *[]model.HostReport) (*control.None, error) {
	o.reports.put(*reports)
	return &control.None{}, nil
}

func (o *leadership) describe(h model.Host) control.HostInfo {
	info := control.HostInfo{Host: h, Status: o.reports.status(&h), Report: o.reports.get(h.ID)}
	info.Report.Connected = info.Report.Connected && !h.Banned
	return info
}

func (o *leadership) getHost(_ context.Context, name *string) (*control.HostInfo, error) {
	h, known := o.state.Host(*name)
	if !known {
		return nil, fmt.Errorf("host %s: %w", *name, control.ErrNotFound)
	}
	return new(o.describe(h)), nil
}

func (o *leadership) listHosts(_ context.Context, q *control.HostQuery) (*control.HostPage, error) {
	page, limit := new(control.HostPage), pageLimit(q.Limit)
	var least *model.Host // a page of hosts at least as busy is in hand
	keepBusiest := func() {
		slices.SortStableFunc(page.Hosts, func(a, b control.HostInfo) int { return model.BusiestFirst(a.Host, b.Host) })
		page.Hosts = page.Hosts[:min(len(page.Hosts), limit)]
	}
	o.state.EachHost(q.After, func(h model.Host) bool {
		switch {
		case !strings.Contains(h.Name, q.Search), q.Status != "" && o.reports.status(&h) != q.Status:
			return true
		case q.Limited && h.OwnLimits == model.Limits{}, q.RefusedFor != "" && !o.reports.latelyRefused(h.ID, q.RefusedFor):
			return true
		case least != nil && model.BusiestFirst(h, *least) >= 0:
			return true
		case !q.Busiest && len(page.Hosts) == limit:
			page.Next = page.Hosts[limit-1].ID
			return false
		case len(page.Hosts) == 2*limit:
			keepBusiest()
			least = new(page.Hosts[limit-1].Host)
		}
		page.Hosts = append(page.Hosts, o.describe(h))
		return true
	})
	if q.Busiest {
		keepBusiest()
	}
	return page, nil
}

func (o *leadership) listAccounts(_ context.Context, p *control.Page) (*control.AccountPage, error) {
	return o.state.ListAccounts(&control.Page{After: p.After, Limit: pageLimit(p.Limit)})
}

func (o *leadership) listTakedowns(_ context.Context, p *control.Page) (*control.AccountPage, error) {
	return o.state.Takedowns(&control.Page{After: p.After, Limit: pageLimit(p.Limit)})
}

func (o *leadership) policy(context.Context, *control.None) (*control.Policy, error) {
	return new(o.state.Policy()), nil
}

func (o *leadership) admissible(_ context.Context, name *string) (*control.None, error) {
	return &control.None{}, o.state.Admissible(*name)
}

func (o *leadership) crawl(ctx context.Context, c *control.Crawl) (*control.Crawled, error) {
	result, err := o.commit(ctx, &state.Command{Crawl: c})
	if result == nil || (err != nil && len(c.Names) == 1) {
		return nil, err
	}
	return &control.Crawled{Added: result.Added}, nil
}
