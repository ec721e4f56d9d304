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

func (a *API) readHostBan(r *http.Request) (control.Moderation, error) {
	host, err := web.Host(r.URL.Query().Get("host"), a.AllowPrivate)
	return control.Moderation{Action: control.BanHost, Subject: host}, err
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

func (a *API) readLimits(r *http.Request) (control.Moderation, error) {
	body, err := web.Body[wire.Limits](r)
	switch {
	case err != nil:
	case body.Accounts == nil && body.PerSecond == nil:
		err = web.Invalid("give repo_limit, per_second or both")
	case body.Accounts != nil && *body.Accounts < 0, body.PerSecond != nil && *body.PerSecond < 0:
		err = web.Invalid("a limit cannot be negative; 0 lifts it")
	default:
		body.Host, err = web.Host(body.Host, a.AllowPrivate)
	}
	return control.Moderation{Action: control.LimitHost, Subject: body.Host, Accounts: body.Accounts, EventsPerSecond: body.PerSecond}, err
}

func readCrawling(r *http.Request) (control.Moderation, error) {
	enabled, err := strconv.ParseBool(r.URL.Query().Get("enabled"))
	if err != nil {
		err = web.Invalid("enabled must be true or false")
	}
	return control.Moderation{Action: control.CloseCrawl, Undo: enabled}, err
}

func (a *API) crawling(r *http.Request) (any, error) {
	policy, err := web.Ask(r.Context(), a.Control, control.GetPolicy, control.None{})
	if err != nil {
		return nil, err
	}
	return wire.Crawling{Enabled: !policy.CrawlClosed}, nil
}

func (a *API) domainBans(r *http.Request) (any, error) {
	policy, err := web.Ask(r.Context(), a.Control, control.GetPolicy, control.None{})
	if err != nil {
		return nil, err
	}
	return wire.DomainBans{Domains: append([]string{}, policy.BannedDomains...)}, nil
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
