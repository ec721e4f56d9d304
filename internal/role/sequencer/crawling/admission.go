package crawling

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/system/backoff"
	"driftwood.example/driftwood/internal/system/files"
)

const (
	admitInterval = 200 * time.Millisecond
	describeTime  = 8 * time.Second
	// keptCandidates is how many wait for another try, and candidateLife for how long.
	keptCandidates = hosts.MaxCandidates / 10
	candidateLife  = 7 * 24 * time.Hour
	// While candidates are few, none waits longer than promptRetry, as no offline host does. Many share one try in each admitInterval.
	promptRetry = 45 * time.Second
	// deadHostLife is how long a host with no account and no event may go without a connection.
	deadHostLife = 24 * time.Hour
)

var admitRetry = backoff.Doubling{First: time.Second, Most: time.Hour}

// admitter puts the hosts that accounts have moved to through the checks of a request to crawl.
type admitter struct {
	*Leader
	newHosts *rate.Limiter
	running  chan struct{}

	mu    sync.Mutex
	tries map[string]attempt
}

type attempt struct {
	running bool
	wait    time.Duration
	next    time.Time
}

func (l *Leader) newHostLimit() *rate.Limiter {
	if l.AllowPrivate {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(control.NewHostRate, control.NewHostBurst)
}

// admitHosts returns a task, whose checks are added to calls.
func (l *Leader) admitHosts(calls *sync.WaitGroup) func() error {
	a := &admitter{Leader: l, newHosts: l.newHostLimit(), running: make(chan struct{}, max(files.Shares().Calls/4, 1))}
	return func() error {
		candidates := l.State.Candidates()
		slices.SortFunc(candidates, func(a, b model.Host) int { return b.Added.Compare(a.Added) })
		due, expired := a.sort(candidates, l.Now())
		for _, name := range due {
			calls.Go(func() { a.check(name) })
		}
		return l.expire(expired)
	}
}

// sort takes candidates newest first, so that a real move does not wait behind an earlier flood.
func (a *admitter) sort(candidates []model.Host, now time.Time) (due []string, expired []model.Host) {
	a.mu.Lock()
	defer a.mu.Unlock()
	tries := make(map[string]attempt, len(candidates))
	for i, h := range candidates {
		try := a.tries[h.Name]
		if over := try.wait - max(promptRetry, time.Duration(len(candidates))*admitInterval); over > 0 {
			try.wait, try.next = try.wait-over, try.next.Add(-over)
		}
		switch {
		case now.Sub(h.Added) > candidateLife, i >= keptCandidates && try.wait > 0, i >= hosts.MaxCandidates/2:
			expired = append(expired, h)
		case !try.running && !now.Before(try.next) && len(a.running) < cap(a.running):
			a.running <- struct{}{}
			try.running, due = true, append(due, h.Name)
		}
		tries[h.Name] = try
	}
	a.tries = tries
	return due, expired
}

func (a *admitter) check(name string) {
	ctx, cancel := context.WithTimeout(a.Ctx, describeTime)
	defer cancel()
	if a.State.Admissible(name) == nil && a.DescribeHost(ctx, name) == nil && a.newHosts.Allow() {
		_, _ = a.Crawl(a.Ctx, &control.Crawl{Names: []string{name}}) // or else it is tried again
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	<-a.running
	if try, ok := a.tries[name]; ok {
		wait := admitRetry.Next(try.wait)
		a.tries[name] = attempt{wait: wait, next: a.Now().Add(wait)}
	}
}

// expireDeadHosts forgets those that have no account, and have never answered.
func (l *Leader) expireDeadHosts() leading.Task {
	inTurn := l.hostsInTurn()
	return func() error {
		var dead []model.Host
		for h := range inTurn {
			if isDead(h, l.reports.get(&h), l.Now()) {
				dead = append(dead, h)
			}
		}
		return l.expire(dead)
	}
}

func isDead(h model.Host, report model.HostReport, now time.Time) bool {
	unused := h.Accounts == 0 && h.Claimed == model.StreamPosition{} && h.OwnLimits == model.Limits{} && !h.Banned
	return unused && report.Host != 0 && !report.Connected && min(now.Sub(report.Since), now.Sub(h.Added)) > deadHostLife
}

// expire takes a page of hosts at most, and leaves the rest for the next time.
func (l *Leader) expire(hosts []model.Host) error {
	if len(hosts) == 0 {
		return nil
	}
	var changes state.HostChanges
	for room := control.MaxPage; room > 0 && len(hosts) > 0; hosts = hosts[1:] {
		expiry := state.HostExpiry{Name: hosts[0].Name}
		accounts, err := l.State.Hosted(&control.AccountsOfHost{Host: hosts[0].ID, Limit: room})
		if err != nil {
			return err
		}
		expiry.DIDs = model.DIDsOf(accounts)
		changes.Expire, room = append(changes.Expire, expiry), room-max(1, len(expiry.DIDs))
	}
	_, err := l.Commit(l.Ctx, &state.Command{Hosts: &changes})
	return err
}
