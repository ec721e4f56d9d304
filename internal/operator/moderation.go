package operator

import (
	"context"
	"net/url"

	"driftwood.example/driftwood/internal/api/wire"
)

// route gives the path and body of the request that changes a subject.
type route func(subject string) (path string, body any)

func inBody(path, field string) route {
	return func(subject string) (string, any) { return path, map[string]string{field: subject} }
}

func inQuery(path, field string) route {
	return func(subject string) (string, any) { return path + "?" + url.Values{field: {subject}}.Encode(), nil }
}

// changeEach reports each change as it is made, and stops at the first that fails.
func (c *connection) changeEach(ctx context.Context, subjects []string, outcome string, to route) error {
	for _, subject := range subjects {
		path, body := to(subject)
		if err := c.post(ctx, path, body, new(wire.Done)); err != nil {
			return err
		}
		if err := c.done(outcome, subject); err != nil {
			return err
		}
	}
	return nil
}

type domainCommands struct {
	List  domainsList  `cmd:"" help:"List the banned domains."`
	Ban   domainsBan   `cmd:"" help:"Stop reading, and refuse, every host at or under a domain."`
	Unban domainsUnban `cmd:"" help:"Lift a domain's ban. Hosts that are banned by name stay so."`
}

type domainsList struct{ connection }

func (c *domainsList) Run(ctx context.Context) error {
	var bans wire.DomainBans
	if err := c.get(ctx, "/admin/subs/listDomainBans", nil, &bans); err != nil {
		return err
	}
	return c.list(bans.Domains)
}

type someDomains struct {
	connection
	Domains []string `arg:"" name:"domain" help:"A domain, such as example.com."`
}

type domainsBan struct{ someDomains }

func (c *domainsBan) Run(ctx context.Context) error {
	return c.changeEach(ctx, c.Domains, "banned", inBody("/admin/subs/banDomain", "domain"))
}

type domainsUnban struct{ someDomains }

func (c *domainsUnban) Run(ctx context.Context) error {
	return c.changeEach(ctx, c.Domains, "unbanned", inBody("/admin/subs/unbanDomain", "domain"))
}

type accountCommands struct {
	Takedown   accountsTakedown   `cmd:"" help:"Announce accounts as taken down, and relay no more of their commits."`
	Restore    accountsRestore    `cmd:"" help:"Reverse takedowns, and resync the accounts that missed commits."`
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
		if isNamed(c.get(ctx, "/xrpc/com.atproto.sync.getRepoStatus", url.Values{"did": {did}}, new(any)), "RepoNotFound") {
			c.warn("this relay has never seen %s: check its spelling", did)
		}
	}
}

type accountsTakedown struct{ someAccounts }

func (c *accountsTakedown) Run(ctx context.Context) error {
	c.warnOfStrangers(ctx)
	return c.changeEach(ctx, c.DIDs, "took down", inBody("/admin/repo/takeDown", "did"))
}

type accountsRestore struct{ someAccounts }

func (c *accountsRestore) Run(ctx context.Context) error {
	c.warnOfStrangers(ctx)
	return c.changeEach(ctx, c.DIDs, "restored", inBody("/admin/repo/reverseTakedown", "did"))
}

type accountsTakedowns struct{ connection }

func (c *accountsTakedowns) Run(ctx context.Context) error {
	dids := []string{}
	for cursor, more := "", true; more; {
		var page wire.Takedowns
		if err := c.get(ctx, "/admin/repo/takedowns", url.Values{"cursor": {cursor}}, &page); err != nil {
			return err
		}
		dids, cursor, more = append(dids, page.DIDs...), page.Cursor, page.Cursor != ""
	}
	return c.list(dids)
}

type crawlCommands struct {
	Open   crawlOpen   `cmd:"" help:"Let anyone add a host with requestCrawl."`
	Close  crawlClose  `cmd:"" help:"Refuse new hosts, also those that accounts move to. Known hosts are still read."`
	Status crawlStatus `cmd:"" help:"Print whether requestCrawl is open."`
}

type crawlOpen struct{ connection }

func (c *crawlOpen) Run(ctx context.Context) error { return c.setCrawling(ctx, "true", "opened") }

type crawlClose struct{ connection }

func (c *crawlClose) Run(ctx context.Context) error { return c.setCrawling(ctx, "false", "closed") }

func (c *connection) setCrawling(ctx context.Context, enabled, outcome string) error {
	if err := c.post(ctx, "/admin/subs/setEnabled?enabled="+enabled, nil, new(wire.Done)); err != nil {
		return err
	}
	return c.done(outcome, "requestCrawl")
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
