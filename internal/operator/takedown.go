package operator

import (
	"context"
	"fmt"

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/api/wire"
)

const (
	hostTakedownRisk = "The host is banned, its backlog is dropped, and every account on it is announced as taken down."
	backlogRisk      = "The host's unread events are never relayed. Accounts that wrote them are resynced, unless they are held or taken down."
)

type oneHost struct {
	connection
	Host string `arg:"" help:"A host, such as pds.example.com."`
}

// changeAccounts goes through the host's accounts a page at a time.
func (c *oneHost) changeAccounts(ctx context.Context, path, outcome string) error {
	var total wire.TakenDown
	for more := true; more; {
		var page wire.TakenDown
		if err := c.post(ctx, path, wire.HostTakedown{Host: c.Host, Cursor: total.Cursor}, &page); err != nil {
			return fmt.Errorf("stopped after %s accounts, and can safely be run again: %w", count(total.Accounts), err)
		}
		total, more = wire.TakenDown{Accounts: total.Accounts + page.Accounts, Cursor: page.Cursor}, page.Cursor != ""
		c.meter.update("%s %s accounts", outcome, count(total.Accounts))
	}
	return c.show(total, row(fmt.Sprintf("%s %s and %s of its accounts", outcome, c.Host, count(total.Accounts))))
}

type hostsTakedown struct {
	oneHost
	Yes bool `env:"-" help:"Confirm it."`
}

func (*hostsTakedown) Help() string { return hostTakedownRisk }

func (c *hostsTakedown) Run(ctx context.Context) error {
	if !c.Yes {
		return unconfirmed(hostTakedownRisk)
	}
	return c.changeAccounts(ctx, "/admin/hosts/takedown", "took down")
}

type hostsRestore struct{ oneHost }

func (c *hostsRestore) Run(ctx context.Context) error {
	return c.changeAccounts(ctx, "/admin/hosts/restore", "restored")
}

type hostsDropBacklog struct {
	oneHost
	Yes bool `env:"-" help:"Confirm it."`
}

func (*hostsDropBacklog) Help() string { return backlogRisk }

func (c *hostsDropBacklog) Run(ctx context.Context, app *kong.Context) error {
	if !c.Yes {
		return unconfirmed(backlogRisk)
	}
	return c.changeEach(ctx, app, c.Host)
}
