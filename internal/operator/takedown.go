package operator

import (
	"context"
	"fmt"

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
	meter, total := c.meter(), wire.TakenDown{}
	for more := true; more; {
		var page wire.TakenDown
		if err := c.post(ctx, path, wire.HostTakedown{Host: c.Host, Cursor: total.Cursor}, &page); err != nil {
			meter.clear()
			return fmt.Errorf("stopped after %s accounts, and can safely be run again: %w", count(total.Accounts), err)
		}
		total, more = wire.TakenDown{Accounts: total.Accounts + page.Accounts, Cursor: page.Cursor}, page.Cursor != ""
		meter.update("%s %s accounts", outcome, count(total.Accounts))
	}
	meter.clear()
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

func (c *hostsDropBacklog) Run(ctx context.Context) error {
	if !c.Yes {
		return unconfirmed(backlogRisk)
	}
	return c.changeEach(ctx, []string{c.Host}, "dropped the backlog of", inQuery("/admin/hosts/drop-backlog", "host"))
}
