package admin

import (
	"cmp"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (a *api) importHosts(c *web.Call) any {
	body := web.Body[wire.Import](c)
	for _, name := range body.Hostnames {
		body.Hosts = append(body.Hosts, wire.ImportedHost{Hostname: name})
	}
	if items := len(body.Hosts) + len(body.BannedDomains) + len(body.Takedowns); items == 0 || items > wire.MaxImport {
		return web.Invalid("hostnames, hosts, bannedDomains and takedowns must list 1 to %d items in all", wire.MaxImport)
	}
	invalid := []string{}
	settings := control.Import{
		Hosts:         valid(c, body.Hosts, importedHost, &invalid),
		BannedDomains: valid(c, body.BannedDomains, domain, &invalid),
		Takedowns:     valid(c, body.Takedowns, (*web.Call).DID, &invalid),
	}
	a.record(c, fmt.Sprintf("%d hosts, %d domain bans and %d takedowns", len(settings.Hosts), len(settings.BannedDomains), len(settings.Takedowns)))
	settings.Takedowns = takeDownWithHosts(c, settings.Takedowns, body.DownWith)
	imported := web.Ask(c, control.ImportSettings, settings)
	takenDown := slices.DeleteFunc(body.Hosts, func(host wire.ImportedHost) bool { return !host.TakenDown })
	for _, host := range valid(c, takenDown, importedHost, new([]string)) {
		for request := (control.HostTakedown{Host: host.Name}); c.OK(); {
			if request.After = web.Ask(c, control.TakeDownHost, request).Next; request.After == "" {
				break
			}
		}
	}
	return wire.Imported{Saving: saving(c), Added: imported.Added, Skipped: len(settings.Hosts) - imported.Added, Invalid: invalid}
}

// takeDownWithHosts returns the accounts that are left to be taken down by name.
func takeDownWithHosts(c *web.Call, dids []string, downWith map[string][]string) (byName []string) {
	byHost := map[string][]string{}
	for _, did := range dids {
		hosts := valid(c, downWith[did], (*web.Call).Hostname, new([]string))
		if len(hosts) == 0 {
			byName = append(byName, did)
		}
		for _, host := range hosts {
			byHost[host] = append(byHost[host], did)
		}
	}
	for host, dids := range byHost {
		web.Ask(c, control.TakeDownHost, control.HostTakedown{Host: host, DIDs: dids})
	}
	return byName
}

// valid leaves out the items that cannot be read, and notes why.
func valid[T, V any](c *web.Call, items []T, read func(*web.Call, T) V, invalid *[]string) (values []V) {
	for _, item := range items {
		var value V
		if err := c.Attempt(func(c *web.Call) { value = read(c, item) }); err != nil {
			*invalid = append(*invalid, err.Error())
		} else {
			values = append(values, value)
		}
	}
	return values
}

func importedHost(c *web.Call, host wire.ImportedHost) control.ImportedHost {
	return control.ImportedHost{
		Name: c.Hostname(host.Hostname), Cursor: cmp.Or(max(host.Cursor, 0), model.Live), Banned: host.Banned,
		Limits: model.Limits{Accounts: accountLimit(c, host.AccountLimit), EventsPerSecond: max(host.RateLimit, 0)},
	}
}
