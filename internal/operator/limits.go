package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/api/wire"
)

type hostsLimit struct {
	connection
	Host     string   `arg:"" help:"A host, '*.example.com' for each host at or under a domain, or 'default'."`
	Rate     *float64 `env:"-" placeholder:"N" help:"Read at most N events a second. 0 lifts the limit."`
	Accounts *int64   `env:"-" placeholder:"N" help:"Hold the accounts that turn up once a host has N. 0 lifts the limit, and -1 holds every new account. One that moves in is not held if it was relayed before, or is over a day old."`
	Clear    bool     `env:"-" help:"Remove the rule, so that a wider one applies."`
}

func (c *hostsLimit) Run(ctx context.Context) error {
	if c.Clear == (c.Rate != nil || c.Accounts != nil) {
		return errors.New("give --rate, --accounts or both, or else --clear")
	}
	return c.change(ctx, "/admin/pds/changeLimits", wire.Limits{Host: c.Host, PerSecond: c.Rate, Accounts: c.Accounts, Clear: c.Clear}, "changed the limits of", c.Host)
}

type hostsLimits struct{ connection }

func (c *hostsLimits) Run(ctx context.Context) error {
	var rules []wire.Limits
	if err := c.get(ctx, "/admin/hosts/limits", nil, &rules); err != nil {
		return err
	}
	return c.show(rules, table(rules, "no limits", row("HOSTS", "ACCOUNTS", "RATE"), func(r wire.Limits) []string {
		return row(r.Host, limitText(r.Accounts), limitText(r.PerSecond))
	})...)
}

func limitText[N int64 | float64](limit *N) string {
	switch {
	case limit == nil:
		return ""
	case *limit == 0:
		return "unlimited"
	case *limit == wire.Nobody:
		return "nobody"
	}
	return fmt.Sprint(*limit)
}

type hostsTop struct{ connection }

func (c *hostsTop) Run(ctx context.Context) error {
	cluster, err := c.status(ctx)
	if err != nil {
		return err
	}
	rank := func(heading string, ranking wire.Ranking, format func(int64) string) [][]string {
		return table(ranking.Hosts, heading+": none", row("HOST", heading, "SHARE"), func(l wire.Leader) []string {
			return row(l.Host, format(l.Count), fmt.Sprintf("%.0f%%", 100*float64(l.Count)/float64(ranking.Total)))
		})
	}
	l, blank := cluster.Leaders, [][]string{nil}
	return c.show(l, slices.Concat([][]string{{"In the last " + span(l.Seconds)}, nil},
		rank("NEW ACCOUNTS", l.NewAccounts, count), blank, rank("EVENTS", l.Events, count), blank, rank("BYTES", l.Bytes, size))...)
}
