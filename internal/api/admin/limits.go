package admin

import (
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func readLimits(c *web.Call) control.Moderation {
	body := web.Body[wire.Limits](c)
	if body.Accounts != nil {
		if *body.Accounts == 0 && fromIndigo(c) {
			*body.Accounts = wire.Nobody
		}
		*body.Accounts = accountLimit(c, *body.Accounts)
	}
	c.Require(body.Clear != (body.Accounts != nil || body.PerSecond != nil), "give repo_limit, per_second or both, or else clear")
	c.Require(body.PerSecond == nil || *body.PerSecond >= 0, "a limit cannot be negative; 0 lifts it")
	change := control.Moderation{Action: control.LimitDomain, Accounts: body.Accounts, EventsPerSecond: body.PerSecond, Undo: body.Clear}
	switch subject := strings.TrimSpace(body.Host); {
	case subject == "*" || strings.EqualFold(subject, "default"):
	case strings.HasPrefix(subject, "*.") || strings.HasPrefix(subject, "."):
		change.Subject = domain(c, subject)
	default:
		change.Action, change.Subject = control.LimitHost, c.Hostname(subject)
	}
	return change
}

// listLimits gives the rules for domains, widest first, and then the hosts with limits of their own.
func listLimits(c *web.Call) any {
	rules, limit := []wire.Limits{}, pageSize(c)
	for _, rule := range slices.Backward(policy(c).Limits) {
		rules = append(rules, describeLimits(strings.TrimSuffix("*."+rule.Domain, "."), rule.Limits))
	}
	for _, h := range allHosts(c, control.HostQuery{Limited: true}, limit) {
		rules = append(rules, describeLimits(h.Name, h.OwnLimits))
	}
	return rules[:min(len(rules), limit)]
}

func describeLimits(subject string, set model.Limits) wire.Limits {
	rule := wire.Limits{Host: subject}
	if set.Accounts != 0 {
		rule.Accounts = new(shownLimit(set.InForce().Accounts))
	}
	if set.EventsPerSecond != 0 {
		rule.PerSecond = new(set.InForce().EventsPerSecond)
	}
	return rule
}

func describeLeaders(l control.Leaders) wire.Leaders {
	rank := func(leaders []control.Leader, total int64) wire.Ranking {
		return wire.Ranking{Hosts: wire.List(leaders, func(l control.Leader) wire.Leader { return wire.Leader(l) }), Total: total}
	}
	return wire.Leaders{
		Seconds:     l.Span.Seconds(),
		NewAccounts: rank(l.NewAccounts, l.Total.NewAccounts), Events: rank(l.Events, l.Total.Events), Bytes: rank(l.Bytes, l.Total.Bytes),
	}
}
