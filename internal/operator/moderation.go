package operator

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/outside/hostname"
)

// change posts a body, and reports the outcome for its subject.
func (c *connection) change(ctx context.Context, path string, body any, outcome, subject string) error {
	if err := c.post(ctx, path, body, new(wire.Done)); err != nil {
		return err
	}
	return c.done(outcome, subject)
}

// changeEach runs a command whose tags name its route, and the word for what it has done. A subject
// goes in the body's field, or else at the end of the route. It stops at the first that fails.
func (c *connection) changeEach(ctx context.Context, app *kong.Context, subjects ...string) error {
	tags := app.Selected().Tag
	for _, subject := range subjects {
		path, body := tags.Get("route"), map[string]string{}
		if field := tags.Get("field"); field != "" {
			body[field] = subject
		} else {
			path += url.QueryEscape(subject)
		}
		var answer wire.Done
		if err := c.post(ctx, path, body, &answer); err != nil {
			return err
		}
		if answer.Caveat != "" {
			c.warn("%s", answer.Caveat)
		}
		if answer.DroppedThrough != nil {
			c.warn("%s was taken down, so its backlog is dropped through seq %d", subject, *answer.DroppedThrough)
		}
		outcome := tags.Get("done")
		if answer.NotInForce {
			outcome = "found nothing to lift for"
		}
		if err := c.done(outcome, subject); err != nil {
			return err
		}
	}
	return nil
}

type domainCommands struct {
	List  nameList     `cmd:"" route:"/admin/subs/listDomainBans" field:"banned_domains" help:"List the banned domains."`
	Ban   someDomains  `cmd:"" route:"/admin/subs/banDomain" field:"domain" done:"banned" help:"Stop reading, and refuse, every host at or under a domain."`
	Unban domainsUnban `cmd:"" route:"/admin/subs/unbanDomain" field:"domain" done:"unbanned" help:"Lift a domain's ban. Hosts that are banned by name stay so."`
}

// nameList is a command whose tags name its route, and the answer's field that has the names.
type nameList struct{ connection }

func (c *nameList) Run(ctx context.Context, app *kong.Context) error {
	var answer map[string][]string
	if err := c.get(ctx, app.Selected().Tag.Get("route"), nil, &answer); err != nil {
		return err
	}
	return c.list(answer[app.Selected().Tag.Get("field")])
}

type someDomains struct {
	connection
	Domains []string `arg:"" name:"domain" help:"A domain, such as example.com."`
}

func (c *someDomains) Run(ctx context.Context, app *kong.Context) error {
	return c.changeEach(ctx, app, c.Domains...)
}

type domainsUnban struct{ someDomains }

func (c *domainsUnban) Run(ctx context.Context, app *kong.Context) error {
	if err := c.someDomains.Run(ctx, app); err != nil {
		return err
	}
	var left struct {
		Domains []string `json:"banned_domains"`
	}
	if err := c.get(ctx, "/admin/subs/listDomainBans", nil, &left); err != nil {
		return err
	}
	for _, domain := range c.Domains {
		name, _ := hostname.Normalize(strings.TrimLeft(domain, " *."), true) // the relay has taken it
		if i := slices.IndexFunc(left.Domains, func(ban string) bool { return hostname.Under(name, ban) }); i >= 0 {
			return fmt.Errorf("the hosts under %s stay banned until you run `driftwood domains unban %s`", domain, left.Domains[i])
		}
	}
	return nil
}

type accountCommands struct {
	Takedown   someAccounts       `cmd:"" route:"/admin/repo/takeDown" field:"did" done:"took down" help:"Announce accounts as taken down, and relay no more of their commits."`
	Restore    someAccounts       `cmd:"" route:"/admin/repo/reverseTakedown" field:"did" done:"restored" help:"Reverse takedowns, and resync the accounts that missed commits."`
	Redact     accountsRedact     `cmd:"" help:"Take accounts down, and erase their events from the window."`
	Takedowns  accountsTakedowns  `cmd:"" help:"List the accounts that are taken down."`
	Redactions accountsRedactions `cmd:"" help:"List the redactions, oldest first."`
}

type someAccounts struct {
	connection
	DIDs []string `arg:"" name:"did" help:"An account's DID."`
}

// warnOfStrangers points out the DIDs that may be mistyped.
func (c *someAccounts) warnOfStrangers(ctx context.Context) {
	for _, did := range c.DIDs {
		if isNamed(c.get(ctx, "/admin/repo/status", url.Values{"did": {did}}, new(any)), "RepoNotFound") {
			c.warn("this relay has never seen %s: check its spelling", did)
		}
	}
}

func (c *someAccounts) Run(ctx context.Context, app *kong.Context) error {
	c.warnOfStrangers(ctx)
	return c.changeEach(ctx, app, c.DIDs...)
}

type accountsTakedowns struct{ connection }

func (c *accountsTakedowns) Run(ctx context.Context) error {
	dids, err := readPages[string](ctx, c.get, c.meter, "/admin/repo/takedowns", url.Values{}, math.MaxInt)
	if err != nil {
		return err
	}
	return c.list(dids)
}

type crawlCommands struct {
	Open   crawlChange `cmd:"" route:"/admin/subs/setEnabled?enabled=true" done:"opened" help:"Let anyone add a host with requestCrawl."`
	Close  crawlChange `cmd:"" route:"/admin/subs/setEnabled?enabled=false" done:"closed" help:"Refuse new hosts, also those that accounts move to. Known hosts are still read."`
	Status crawlStatus `cmd:"" help:"Print whether requestCrawl is open."`
}

type crawlChange struct{ connection }

func (c *crawlChange) Run(ctx context.Context, app *kong.Context) error {
	return c.change(ctx, app.Selected().Tag.Get("route"), nil, app.Selected().Tag.Get("done"), "requestCrawl")
}

type crawlStatus struct{ connection }

func (c *crawlStatus) Run(ctx context.Context) error {
	var crawling wire.Crawling
	if err := c.get(ctx, "/admin/subs/getEnabled", nil, &crawling); err != nil {
		return err
	}
	if crawling.Enabled {
		return c.show(crawling, row("open"))
	}
	return c.show(crawling, row("closed"))
}
