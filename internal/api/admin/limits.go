package admin

import (
	"net/http"
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (a *API) readLimits(r *http.Request) (control.Moderation, error) {
	body, err := web.Body[wire.Limits](r)
	if err == nil && body.Accounts != nil {
		if *body.Accounts == 0 && fromIndigo(r) {
			*body.Accounts = wire.Nobody
		}
		*body.Accounts, err = a.accountLimit(*body.Accounts)
	}
	change := control.Moderation{Action: control.LimitHost, Accounts: body.Accounts, EventsPerSecond: body.PerSecond, Undo: body.Clear}
	switch subject := strings.TrimSpace(body.Host); {
	case err != nil:
	case body.Clear == (body.Accounts != nil || body.PerSecond != nil):
		err = web.Invalid("give repo_limit, per_second or both, or else clear")
	case body.PerSecond != nil && *body.PerSecond < 0:
		err = web.Invalid("a limit cannot be negative; 0 lifts it")
	case subject == "*" || strings.EqualFold(subject, "default"):
		change.Action = control.LimitDomain
	case strings.HasPrefix(subject, "*.") || strings.HasPrefix(subject, "."):
		change.Action = control.LimitDomain
		change.Subject, err = a.domain(subject)
	default:
		change.Subject, err = web.Host(subject, a.AllowPrivate)
	}
	return change, err
}

// limits lists the rules for domains, widest first, and then the hosts with limits of their own.
func (a *API) limits(r *http.Request) (any, error) {
	limit, err := pageSize(r)
	if err != nil {
		return nil, err
	}
	policy, err := web.Ask(r.Context(), a.Control, control.GetPolicy, control.None{})
	if err != nil {
		return nil, err
	}
	rules := []wire.Limits{}
	for _, rule := range slices.Backward(policy.Limits) {
		rules = append(rules, describeLimits(strings.TrimSuffix("*."+rule.Domain, "."), rule.Limits))
	}
	err = a.eachHost(r.Context(), control.HostQuery{Limited: true}, func(h *control.HostInfo) bool {
		rules = append(rules, describeLimits(h.Name, h.OwnLimits))
		return len(rules) < limit
	})
	return rules[:min(len(rules), limit)], err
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
		ranking := wire.Ranking{Hosts: []wire.Leader{}, Total: total}
		for _, leader := range leaders {
			ranking.Hosts = append(ranking.Hosts, wire.Leader(leader))
		}
		return ranking
	}
	return wire.Leaders{
		Seconds:     control.TrafficWindow.Seconds(),
		NewAccounts: rank(l.NewAccounts, l.Total.NewAccounts), Events: rank(l.Events, l.Total.Events), Bytes: rank(l.Bytes, l.Total.Bytes),
	}
}
