package operator

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/api/wire"
)

type consumerCommands struct {
	List       consumersList       `cmd:"" default:"withargs" help:"List the consumers and downloads on all nodes, with their lag."`
	Disconnect consumersDisconnect `cmd:"" help:"Close the connections from some addresses, on every node. They may come back."`
	Ban        someAddresses       `cmd:"" route:"/admin/consumers/ban" field:"address" done:"banned" help:"Refuse the feeds, backfills and queries to some addresses, on every node."`
	Unban      someAddresses       `cmd:"" route:"/admin/consumers/unban" field:"address" done:"unbanned" help:"Lift bans."`
	Followers  consumersFollowers  `cmd:"" help:"List the followers that may hold copies, and how many redactions each has confirmed."`
	Bans       nameList            `cmd:"" route:"/admin/consumers/bans" field:"addresses" help:"List the banned addresses."`
}

type consumersList struct {
	connection
	Search string `env:"-" placeholder:"TEXT" help:"Only consumers with this in their address, key, client, node or form."`
}

func (c *consumersList) Run(ctx context.Context) error {
	heading := row("ADDRESS", "KEY", "NODE", "CONNECTED", "CURSOR", "BEHIND", "LAG", "SENT", "SHARD", "FORM", "CLIENT", "PROBLEM")
	return showGathered(ctx, &c.connection, "/admin/consumers", url.Values{"search": {c.Search}}, "no consumers", heading, func(r wire.Consumer) []string {
		return row(r.Address, r.Key, r.Node, when(r.ConnectedAt), fmt.Sprint(r.Cursor), count(r.LagEvents), span(r.LagSeconds), size(r.Bytes), r.Shard, r.Form, r.UserAgent, r.Problem)
	})
}

type someAddresses struct {
	connection
	Addresses []string `arg:"" name:"address" help:"An IP address, or a range such as 192.0.2.0/24."`
}

func (c *someAddresses) Run(ctx context.Context, app *kong.Context) error {
	return c.changeEach(ctx, app, c.Addresses...)
}

type consumersDisconnect struct{ someAddresses }

func (c *consumersDisconnect) Run(ctx context.Context) error {
	for _, address := range c.Addresses {
		var done wire.Disconnected
		if err := c.post(ctx, "/admin/consumers/disconnect", wire.ConsumerChange{Address: address}, &done); err != nil {
			return err
		}
		if len(done.Silent) > 0 {
			c.warn("no answer from %s", strings.Join(done.Silent, ", "))
		}
		if err := c.show(done, row(fmt.Sprintf("disconnected %s consumers at %s", count(done.Consumers), address))); err != nil {
			return err
		}
	}
	return nil
}
