package operator

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/url"
	"strconv"

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
)

type hostCommands struct {
	List        hostsList        `cmd:"" help:"List hosts, oldest first."`
	Add         someHosts        `cmd:"" route:"/admin/pds/requestCrawl?check=true" field:"hostname" done:"added" help:"Read new hosts from their oldest event, or redial known ones."`
	Import      hostsImport      `cmd:"" help:"Add the hosts in a file, or another relay's hosts and settings."`
	Ban         someHosts        `cmd:"" route:"/admin/pds/block?host=" done:"banned" help:"Stop reading hosts."`
	Unban       someHosts        `cmd:"" route:"/admin/pds/unblock?host=" done:"unbanned" help:"Read banned hosts again, from where they stopped. Accounts that are taken down stay so."`
	Redact      hostsRedact      `cmd:"" help:"Ban a host, take its accounts down, and erase their events from the window."`
	Remove      someHosts        `cmd:"" route:"/admin/hosts/remove?host=" done:"removed" help:"Stop reading and listing hosts, until they are added again."`
	Limit       hostsLimit       `cmd:"" help:"Limit the rate or the accounts of a host, of each host under a domain, or by default."`
	Limits      hostsLimits      `cmd:"" help:"List the limits that are set."`
	Top         hostsTop         `cmd:"" help:"Show the hosts that lead in new accounts, events and bytes."`
	Takedown    hostsTakedown    `cmd:"" route:"/admin/hosts/takedown" done:"took down" help:"Ban a host, drop its backlog, and take all its accounts down."`
	Restore     hostAndAccounts  `cmd:"" route:"/admin/hosts/restore" done:"restored" help:"Restore the accounts that went down with a host, and lift its ban."`
	DropBacklog hostsDropBacklog `cmd:"" help:"Find a host's newest seq, and read it from there."`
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
	hosts, err := readPages[wire.Host](ctx, c.get, c.meter, "/admin/hosts", query, math.MaxInt)
	if err != nil {
		return err
	}
	heading := row("HOST", "STATUS", "ACCOUNTS", "HELD", "TO CHECK", "STORED", "SEQ", "LAST EVENT", "NODE", "PROBLEM")
	return c.show(hosts, table(hosts, "no hosts", heading, func(h wire.Host) []string {
		return row(h.Hostname, h.Status, count(h.Accounts), count(h.Held), count(h.Marked), size(h.Stored), fmt.Sprint(h.Seq), when(h.LastEvent), h.Node, h.Problem)
	})...)
}

type someHosts struct {
	connection
	Hosts []string `arg:"" name:"host" help:"A host, such as pds.example.com."`
}

func (c *someHosts) Run(ctx context.Context, app *kong.Context) error {
	return c.changeEach(ctx, app, c.Hosts...)
}
