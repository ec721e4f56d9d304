package sequencer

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

func (o *leadership) reportHosts(_ context.Context, reports *[]model.HostReport) (*control.None, error) {
	current := (*reports)[:0]
	for _, report := range *reports {
		name, dormant := o.state.HostNameAndDormancy(report.Host)
		if name == "" || cmp.Or(report.Name, name) != name {
			continue
		}
		report.Name = name // which shares its memory
		if current = append(current, report); dormant && report.Connected {
			o.reports.noteWoken(report.Host)
		}
	}
	o.reports.put(current)
	return &control.None{}, nil
}

func (o *leadership) describe(h model.Host) control.HostInfo {
	info := control.HostInfo{Host: h, Status: o.reports.status(&h), Report: o.reports.get(&h)}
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
	page, limit := new(control.HostPage), control.PageLimit(q.Limit)
	var least *model.Host // a page of hosts at least as busy is in hand
	keepBusiest := func() {
		slices.SortStableFunc(page.Hosts, func(a, b control.HostInfo) int { return model.BusiestFirst(a.Host, b.Host) })
		page.Hosts = page.Hosts[:min(len(page.Hosts), limit)]
	}
	for h := range o.state.Hosts(q.After) {
		switch {
		case !strings.Contains(h.Name, q.Search), q.Status != "" && o.reports.status(&h) != q.Status:
			continue
		case q.Limited && h.OwnLimits == model.Limits{}, q.RefusedFor != "" && !o.reports.latelyRefused(&h, q.RefusedFor):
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
		page.Hosts = append(page.Hosts, o.describe(h))
	}
	if q.Busiest {
		keepBusiest()
	}
	return page, nil
}

func (o *leadership) crawl(ctx context.Context, c *control.Crawl) (*control.Crawled, error) {
	if err := o.checkRoomFor(c.Names); err != nil {
		return nil, err
	}
	result, err := o.commit(ctx, &state.Command{Crawl: c})
	if result == nil || (err != nil && len(c.Names) == 1) {
		return nil, err
	}
	return &control.Crawled{Added: result.Added}, nil
}

func (o *leadership) importSettings(ctx context.Context, settings *control.Import) (*control.Crawled, error) {
	var names []string
	for _, h := range settings.Hosts {
		names = append(names, h.Name)
	}
	if err := o.checkRoomFor(names); err != nil {
		return nil, err
	}
	result, err := o.commit(ctx, &state.Command{Import: settings})
	if err != nil {
		return nil, err
	}
	return &control.Crawled{Added: result.Added}, nil
}

// sweptAccounts answers with all that was committed before the call.
func (o *leadership) sweptAccounts(ctx context.Context, dids *[]string) (*model.Accounts, error) {
	barrier := o.term.Barrier
	if len(*dids) <= control.FewAccounts {
		barrier = o.barrierWithBeat
	}
	if err := barrier(ctx); err != nil {
		return nil, err
	}
	accounts, err := o.state.Accounts(*dids)
	o.identities.noteUnsure(accounts)
	return new(model.Accounts(accounts)), err
}

func (o *leadership) noteCompared(ctx context.Context, comparison *control.Comparison) (*control.None, error) {
	_, err := o.commitWithBeat(ctx, &state.Command{Compared: comparison})
	return &control.None{}, err
}

// noteListed takes one page at a time, however many nodes sweep, so that a live batch waits behind one at most.
func (o *leadership) noteListed(ctx context.Context, listing *control.Listing) (*control.None, error) {
	o.listed.Add(int64(len(listing.Accounts)))
	o.listing.Lock()
	defer o.listing.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	_, err := o.commit(ctx, &state.Command{Listing: listing})
	return &control.None{}, err
}
