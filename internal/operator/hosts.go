package operator

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strconv"

	"github.com/dustin/go-humanize"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
)

type hostCommands struct {
	List        hostsList        `cmd:"" help:"List hosts, oldest first."`
	Add         hostsAdd         `cmd:"" help:"Read new hosts from their oldest event, or redial known ones."`
	Import      hostsImport      `cmd:"" help:"Add the hosts in a file, or another relay's hosts and settings."`
	Ban         hostsBan         `cmd:"" help:"Stop reading hosts."`
	Unban       hostsUnban       `cmd:"" help:"Read banned hosts again, from where they stopped. Accounts that are taken down stay so."`
	Redact      hostsRedact      `cmd:"" help:"Ban a host, take its accounts down, and erase their events from the window."`
	Remove      hostsRemove      `cmd:"" help:"Stop reading and listing hosts, until they are added again."`
	Limit       hostsLimit       `cmd:"" help:"Limit the rate or the accounts of a host, of each host under a domain, or by default."`
	Limits      hostsLimits      `cmd:"" help:"List the limits that are set."`
	Top         hostsTop         `cmd:"" help:"Show the hosts that lead in new accounts, events and bytes."`
	Takedown    hostsTakedown    `cmd:"" help:"Ban a host, drop its backlog, and take all its accounts down."`
	Restore     hostsRestore     `cmd:"" help:"Restore the accounts that went down with a host, and lift its ban."`
	DropBacklog hostsDropBacklog `cmd:"" help:"Read a host from its newest event."`
}

type hostsList struct {
	connection
	Search  string `env:"-" placeholder:"TEXT" help:"Only hosts with this in their name."`
	Status  string `env:"-" help:"Only hosts that are active, idle, offline, throttled or banned."`
	Refused string `env:"-" placeholder:"REASON" help:"Only hosts with such a refusal in the last hour, as the metrics name it."`
	Busiest uint16 `env:"-" placeholder:"N" help:"Only the N busiest, up to 1000."`
}

func (c *hostsList) Run(ctx context.Context) error {
	query := url.Values{"search": {c.Search}, "status": {c.Status}, "refused": {c.Refused}, "limit": {strconv.Itoa(cmp.Or(int(c.Busiest), control.MaxPage))}}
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
	heading := row("HOST", "STATUS", "ACCOUNTS", "HELD", "TO CHECK", "STORED", "SEQ", "LAST EVENT", "NODE", "PROBLEM")
	return c.show(hosts, table(hosts, "no hosts", heading, func(h wire.Host) []string {
		return row(h.Hostname, h.Status, count(h.Accounts), count(h.Held), count(h.Marked), humanize.Bytes(uint64(h.Stored)), fmt.Sprint(h.Seq), when(h.LastEvent), h.Node, h.Problem)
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
