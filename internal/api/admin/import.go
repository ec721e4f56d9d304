package admin

import (
	"fmt"
	"net/http"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
)

func (a *API) importHosts(r *http.Request) (any, error) {
	body, err := web.Body[wire.Import](r)
	if err != nil {
		return nil, err
	}
	for _, name := range body.Hostnames {
		body.Hosts = append(body.Hosts, wire.ImportedHost{Hostname: name})
	}
	if items := len(body.Hosts) + len(body.BannedDomains) + len(body.Takedowns); items == 0 || items > wire.MaxImport {
		return nil, web.Invalid("hostnames, hosts, bannedDomains and takedowns must list 1 to %d items in all", wire.MaxImport)
	}
	settings, invalid := a.checkImport(body)
	imported, err := web.Ask(r.Context(), a.Control, control.ImportSettings, settings)
	a.record(r, fmt.Sprintf("%d hosts, %d domain bans and %d takedowns", len(settings.Hosts), len(settings.BannedDomains), len(settings.Takedowns)), err)
	if err != nil {
		return nil, err
	}
	return wire.Imported{Added: imported.Added, Skipped: len(settings.Hosts) - imported.Added, Invalid: invalid}, nil
}

// checkImport leaves out what is invalid, and says why.
func (a *API) checkImport(body wire.Import) (settings control.Import, invalid []string) {
	invalid = []string{}
	valid := func(err error) bool {
		if err != nil {
			invalid = append(invalid, err.Error())
		}
		return err == nil
	}
	for _, host := range body.Hosts {
		accounts, refusal := a.accountLimit(host.AccountLimit)
		if name, err := hostname.Normalize(host.Hostname, a.AllowPrivate); valid(err) && valid(refusal) {
			limits := model.Limits{Accounts: accounts, EventsPerSecond: max(host.RateLimit, 0)}
			imported := control.ImportedHost{Name: name, Cursor: host.Cursor, Banned: host.Banned, Limits: limits}
			if host.Cursor <= 0 {
				imported.Cursor = model.Live
			}
			settings.Hosts = append(settings.Hosts, imported)
		}
	}
	for _, text := range body.BannedDomains {
		if domain, err := a.domain(text); valid(err) {
			settings.BannedDomains = append(settings.BannedDomains, domain)
		}
	}
	for _, text := range body.Takedowns {
		if did, err := web.DID(text); valid(err) {
			settings.Takedowns = append(settings.Takedowns, did)
		}
	}
	return settings, invalid
}
