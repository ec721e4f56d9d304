package crawling

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
	"driftwood.example/driftwood/internal/outside/outbound"
)

const (
	// The other relay's list is read after each listPause, and gets listTime for a page. Of an endless one, mostListPages are read.
	listPause, listTime, mostListPages = 5 * time.Minute, 30 * time.Second, 1000
	listedTogether                     = 8
)

// lister adds the hosts that another relay lists, as if each had asked to be crawled. They are no strangers.
type lister struct {
	*Leader
	dials *rate.Limiter

	mu      sync.Mutex
	removed map[string]bool // by an operator, as of the ruling that was read last
	read    model.RulingStamp
}

func (l *Leader) addListedHosts() func() error {
	a := &lister{Leader: l, dials: l.newHostLimit(), removed: map[string]bool{}}
	return func() error {
		if l.ListOthersHosts == nil {
			return nil
		}
		if err := a.readList(); err != nil && l.Ctx.Err() == nil {
			l.Log.Warn("the hosts of --hosts-from cannot be listed", "problem", outbound.Printable(err.Error()))
		}
		return nil
	}
}

func (a *lister) readList() error {
	var checks errgroup.Group
	checks.SetLimit(listedTogether)
	defer checks.Wait() //nolint:errcheck // a host that fails is tried again with the next list
	for page, cursor := 0, ""; page == 0 || cursor != "" && page < mostListPages; page++ {
		ctx, cancel := context.WithTimeout(a.Ctx, listTime)
		hosts, next, err := a.ListOthersHosts(ctx, cursor)
		cancel()
		if err != nil {
			return err
		}
		for _, h := range hosts {
			name, err := hostname.Normalize(h.Hostname, a.AllowPrivate)
			status := control.HostStatus(h.Status)
			if known, _ := a.State.Host(name); err == nil && status != control.HostBanned && known.Domain != "" {
				checks.Go(func() error { return a.crawl(name) })
			} else if err == nil && status != control.HostBanned && status != control.HostOffline && a.wants(name) && a.dials.Wait(a.Ctx) == nil {
				checks.Go(func() error { return a.add(name) })
			}
		}
		cursor = next
	}
	return nil
}

// add reads a busy host from its next event, as an import of a list does: its backlog is days of events that nobody has asked for.
func (a *lister) add(name string) error {
	ctx, cancel := context.WithTimeout(a.Ctx, describeTime)
	defer cancel()
	if err := a.DescribeHost(ctx, name); err != nil || !a.wants(name) { // an operator may have acted meanwhile
		return err
	}
	return a.crawl(name)
}

func (a *lister) crawl(name string) error {
	_, err := a.Crawl(a.Ctx, &control.Crawl{Names: []string{name}, Cursor: model.Live, Listed: true})
	return err
}

// wants goes by the rulings for removals, since the table forgets a host that was removed before its first event.
func (a *lister) wants(name string) bool {
	if _, known := a.State.Host(name); known || a.State.Admissible(name) != nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for {
		rulings, err := a.State.RulingsAfter(a.read)
		if err != nil || len(rulings) == 0 {
			return err == nil && !a.removed[name]
		}
		for _, r := range rulings {
			a.note(&r)
		}
	}
}

func (a *lister) note(r *model.Ruling) {
	a.read = r.Stamp
	if r.Kind != model.RuledHost {
		return
	}
	for _, name := range r.Subjects {
		if r.Undo {
			a.removed[name] = true
		} else {
			delete(a.removed, name)
		}
	}
}
