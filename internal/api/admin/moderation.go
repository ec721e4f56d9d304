package admin

import (
	"cmp"
	"strconv"
	"strings"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// moderate serves a route that records a decision or, with undo, its reversal.
func (a *api) moderate(read func(*web.Call) control.Moderation, undo bool) func(*web.Call) any {
	return func(c *web.Call) any {
		decision := read(c)
		decision.Undo = decision.Undo || undo
		a.record(c, cmp.Or(decision.Subject, "*"), limitsOf(decision)...)
		answer := done
		if undo {
			answer.NotInForce = notInForce(c, decision)
		} else if decision.Action == control.BanConsumer {
			answer.Caveat = a.unmatchedBan(c, decision.Subject)
		}
		if decision.Action == control.BanHost && decision.Undo {
			answer.DroppedThrough = placeBeforeUnban(c, decision.Subject)
		}
		web.Ask(c, control.Moderate, decision)
		answer.Saving = saving(c)
		if undo {
			answer.Caveat = caveat(c, decision)
		}
		return answer
	}
}

func limitsOf(decision control.Moderation) (details []any) {
	if decision.Undo && decision.Action == control.LimitDomain {
		return []any{"clear", true}
	}
	if decision.Accounts != nil {
		details = append(details, "accounts", shownLimit(*decision.Accounts))
	}
	if decision.EventsPerSecond != nil {
		details = append(details, "rate", *decision.EventsPerSecond)
	}
	return details
}

func readTakedown(c *web.Call) control.Moderation {
	return control.Moderation{Action: control.TakeDownAccount, Subject: c.DID(web.Body[struct{ DID string }](c).DID)}
}

// onHost reads a decision about the host in the query.
func onHost(action control.Action) func(*web.Call) control.Moderation {
	return func(c *web.Call) control.Moderation {
		return control.Moderation{Action: action, Subject: c.Hostname(c.Query("host"))}
	}
}

func readDomainBan(c *web.Call) control.Moderation {
	return control.Moderation{Action: control.BanDomain, Subject: domain(c, web.Body[struct{ Domain string }](c).Domain)}
}

// domain reads *.example.com and .example.com as example.com, which covers its subdomains anyway.
func domain(c *web.Call, text string) string { return c.Hostname(strings.TrimLeft(text, " *.")) }

func (a *api) takeDownHost(undo bool) func(*web.Call) any {
	return func(c *web.Call) any {
		body := web.Body[wire.AccountsChange](c)
		host := c.Hostname(body.Host)
		a.record(c, host)
		var answer wire.AccountsChanged
		if undo && body.Cursor == "" {
			answer.DroppedThrough = placeBeforeUnban(c, host)
		}
		page := web.Ask(c, control.TakeDownHost, control.HostTakedown{Host: host, After: body.Cursor, Undo: undo})
		if page.Next == "" {
			answer.Saving = saving(c)
		}
		answer.Accounts, answer.Cursor = page.Accounts, page.Next
		if undo && page.Next == "" {
			answer.Caveat = caveat(c, control.Moderation{Action: control.BanHost, Subject: host})
		}
		return answer
	}
}

func readCrawling(c *web.Call) control.Moderation {
	enabled, err := strconv.ParseBool(c.Query("enabled"))
	c.Require(err == nil, "enabled must be true or false")
	return control.Moderation{Action: control.CloseCrawl, Undo: enabled}
}

func policy(c *web.Call) *control.Policy { return web.Ask(c, control.GetPolicy, control.None{}) }

func crawling(c *web.Call) any { return wire.Crawling{Enabled: !policy(c).CrawlClosed} }

func domainBans(c *web.Call) any {
	return wire.DomainBans{Domains: append([]string{}, policy(c).BannedDomains...)}
}

func takedowns(c *web.Call) any {
	page := web.Ask(c, control.ListTakedowns, c.AccountQuery())
	downWith := map[string][]string{}
	for _, a := range page.Accounts {
		if a.WithHost {
			downWith[a.DID] = a.TakenDownWith()
		}
	}
	return wire.Takedowns{DIDs: wire.List(page.Accounts, func(a model.Account) string { return a.DID }), DownWith: downWith, Cursor: page.Next}
}
