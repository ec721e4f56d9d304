package admin

import (
	"net/http"
	"strconv"
	"strings"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
)

// moderate serves a route that records a decision or, with undo, its reversal.
func (a *API) moderate(read func(*http.Request) (control.Moderation, error), undo bool) web.Handler {
	return change(func(r *http.Request) error {
		decision, err := read(r)
		if err != nil {
			return err
		}
		decision.Undo = decision.Undo || undo
		_, err = web.Ask(r.Context(), a.Control, control.Moderate, decision)
		a.record(r, decision.Subject, err)
		return err
	})
}

// record leaves a trail of what operators changed.
func (a *API) record(r *http.Request, subject string, err error) {
	if err == nil {
		a.Log.Info("an operator made a change", "request", r.URL.RequestURI(), "subject", subject, "from", r.RemoteAddr)
	}
}

func readTakedown(r *http.Request) (control.Moderation, error) {
	body, err := web.Body[struct{ DID string }](r)
	if err == nil {
		body.DID, err = web.DID(body.DID)
	}
	return control.Moderation{Action: control.TakeDownAccount, Subject: body.DID}, err
}

// onHost reads a decision about the host in the query.
func (a *API) onHost(action control.Action) func(*http.Request) (control.Moderation, error) {
	return func(r *http.Request) (control.Moderation, error) {
		host, err := web.Host(r.URL.Query().Get("host"), a.AllowPrivate)
		return control.Moderation{Action: action, Subject: host}, err
	}
}

func (a *API) readDomainBan(r *http.Request) (control.Moderation, error) {
	body, err := web.Body[struct{ Domain string }](r)
	if err == nil {
		body.Domain, err = a.domain(body.Domain)
	}
	return control.Moderation{Action: control.BanDomain, Subject: body.Domain}, err
}

// domain reads *.example.com and .example.com as example.com, which covers its subdomains anyway.
func (a *API) domain(text string) (string, error) {
	return web.Host(strings.TrimLeft(text, " *."), a.AllowPrivate)
}

func (a *API) takeDownHost(undo bool) web.Handler {
	return func(r *http.Request) (any, error) {
		body, err := web.Body[wire.AccountsChange](r)
		if err == nil {
			body.Host, err = web.Host(body.Host, a.AllowPrivate)
		}
		if err != nil {
			return nil, err
		}
		done, err := web.Ask(r.Context(), a.Control, control.TakeDownHost, control.HostTakedown{Host: body.Host, After: body.Cursor, Undo: undo})
		if err != nil {
			return nil, err
		}
		if body.Cursor == "" {
			a.record(r, body.Host, nil)
		}
		return wire.AccountsChanged{Accounts: done.Accounts, Cursor: done.Next}, nil
	}
}

func readCrawling(r *http.Request) (control.Moderation, error) {
	enabled, err := strconv.ParseBool(r.URL.Query().Get("enabled"))
	if err != nil {
		err = web.Invalid("enabled must be true or false")
	}
	return control.Moderation{Action: control.CloseCrawl, Undo: enabled}, err
}

// policy serves a part of the operators' policy.
func (a *API) policy(part func(*control.Policy) any) web.Handler {
	return func(r *http.Request) (any, error) {
		policy, err := web.Ask(r.Context(), a.Control, control.GetPolicy, control.None{})
		if err != nil {
			return nil, err
		}
		return part(policy), nil
	}
}

func crawling(p *control.Policy) any { return wire.Crawling{Enabled: !p.CrawlClosed} }

func domainBans(p *control.Policy) any {
	return wire.DomainBans{Domains: append([]string{}, p.BannedDomains...)}
}

func (a *API) takedowns(r *http.Request) (any, error) {
	query, err := web.AccountQuery(r)
	if err != nil {
		return nil, err
	}
	page, err := web.Ask(r.Context(), a.Control, control.ListTakedowns, query)
	if err != nil {
		return nil, err
	}
	list := wire.Takedowns{DIDs: make([]string, len(page.Accounts)), Cursor: page.Next}
	for i, account := range page.Accounts {
		list.DIDs[i] = account.DID
	}
	return list, nil
}
