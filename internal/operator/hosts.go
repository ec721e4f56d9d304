package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"

	"github.com/dustin/go-humanize"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
)

type hostCommands struct {
	List   hostsList   `cmd:"" help:"List hosts, oldest first."`
	Add    hostsAdd    `cmd:"" help:"Read new hosts from their oldest event, or redial known ones."`
	Import hostsImport `cmd:"" help:"Add the hosts in a file or at another relay, and read them from their newest event."`
	Ban    hostsBan    `cmd:"" help:"Stop reading hosts."`
	Unban  hostsUnban  `cmd:"" help:"Read banned hosts again, from where they stopped."`
	Redact hostsRedact `cmd:"" help:"Ban a host, take its accounts down, and erase their events from the window."`
	Remove hostsRemove `cmd:"" help:"Stop reading and listing hosts, until they are added again."`
	Limit  hostsLimit  `cmd:"" help:"Slow a host down. No event is dropped."`
}

type hostsList struct {
	connection
	Search  string `env:"-" placeholder:"TEXT" help:"Only hosts with this in their name."`
	Status  string `env:"-" help:"Only hosts that are active, idle, offline, throttled or banned."`
	Busiest uint16 `env:"-" placeholder:"N" help:"Only the N busiest, up to 1000."`
}

func (c *hostsList) Run(ctx context.Context) error {
	query := url.Values{"search": {c.Search}, "status": {c.Status}, "limit": {strconv.Itoa(cmp.Or(int(c.Busiest), control.MaxPage))}}
	if c.Busiest > 0 {
		query.Set("order", "busiest")
	}
	hosts := []wire.Host{}
	for more := true; more; {
		var page wire.Hosts
		if err := c.get(ctx, "/admin/hosts", query, &page); err != nil {
			return err
		}
		hosts, more = append(hosts, page.Hosts...), page.Cursor != ""
		query.Set("cursor", page.Cursor)
	}
	heading := row("HOST", "STATUS", "ACCOUNTS", "TO CHECK", "STORED", "SEQ", "LAST EVENT", "NODE", "PROBLEM")
	return c.show(hosts, table(hosts, "no hosts", heading, func(h wire.Host) []string {
		return row(h.Hostname, h.Status, count(h.Accounts), count(h.Marked), humanize.Bytes(uint64(h.Stored)), fmt.Sprint(h.Seq), when(h.LastEvent), h.Node, h.Problem)
	})...)
}

type someHosts struct {
	connection
	Hosts []string `arg:"" name:"host" help:"A host, such as pds.example.com."`
}

type hostsAdd struct{ someHosts }

func (c *hostsAdd) Run(ctx context.Context) error {
	return c.changeEach(ctx, c.Hosts, "crawling", inBody("/admin/pds/requestCrawl", "hostname"))
}

type hostsRemove struct{ someHosts }

func (c *hostsRemove) Run(ctx context.Context) error {
	return c.changeEach(ctx, c.Hosts, "removed", inQuery("/admin/hosts/remove", "host"))
}

type hostsBan struct{ someHosts }

func (c *hostsBan) Run(ctx context.Context) error {
	return c.changeEach(ctx, c.Hosts, "banned", inQuery("/admin/pds/block", "host"))
}

type hostsUnban struct{ someHosts }

func (c *hostsUnban) Run(ctx context.Context) error {
	err := c.changeEach(ctx, c.Hosts, "unbanned", inQuery("/admin/pds/unblock", "host"))
	for _, host := range c.Hosts {
		var now wire.Host
		if err == nil && c.get(ctx, "/xrpc/com.atproto.sync.getHostStatus", url.Values{"hostname": {host}}, &now) == nil && now.Status == string(control.HostBanned) {
			c.warn("%s is still under a banned domain: see `driftwood domains list`", host)
		}
	}
	return err
}

type hostsLimit struct {
	connection
	Host     string   `arg:"" help:"A host, such as pds.example.com."`
	Rate     *float64 `env:"-" placeholder:"N" help:"Read at most N events a second. 0 lifts the limit."`
	Accounts *int64   `env:"-" placeholder:"N" help:"Read 10 events a second while the host has over N accounts. 0 lifts the limit."`
}

func (c *hostsLimit) Run(ctx context.Context) error {
	if c.Rate == nil && c.Accounts == nil {
		return errors.New("give --rate, --accounts or both")
	}
	return c.changeEach(ctx, []string{c.Host}, "changed the limits of", func(host string) (string, any) {
		return "/admin/pds/changeLimits", wire.Limits{Host: host, PerSecond: c.Rate, Accounts: c.Accounts}
	})
}
