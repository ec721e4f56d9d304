package operator

import (
	"context"
	"fmt"

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/api/wire"
)

type oneHost struct {
	connection
	Host string `arg:"" help:"A host, such as pds.example.com."`
}

// changeAccounts goes through a host's accounts a page at a time, and returns the last page with the count of all.
func (c *connection) changeAccounts(ctx context.Context, path, outcome string, change wire.AccountsChange) (total wire.AccountsChanged, err error) {
	for more := true; more; more = change.Cursor != "" {
		var page wire.AccountsChanged
		if err := c.post(ctx, path, change, &page); err != nil {
			return total, fmt.Errorf("stopped after %s accounts, and can safely be run again: %w", count(total.Accounts), err)
		}
		page.Accounts += total.Accounts
		total, change.Cursor = page, page.Cursor
		c.meter.update("%s %s accounts", outcome, count(total.Accounts))
	}
	return total, nil
}

type hostAndAccounts struct{ oneHost }

func (c *hostAndAccounts) Run(ctx context.Context, app *kong.Context) error {
	route, outcome := app.Selected().Tag.Get("route"), app.Selected().Tag.Get("done")
	total, err := c.changeAccounts(ctx, route, outcome, wire.AccountsChange{Host: c.Host})
	if err != nil {
		return err
	}
	return c.show(total, row(fmt.Sprintf("%s %s and %s of its accounts", outcome, c.Host, count(total.Accounts))))
}

type hostsTakedown struct {
	hostAndAccounts
	confirmation
}

func (*hostsTakedown) Help() string {
	return "The host is banned, its backlog is dropped, and every account on it is announced as taken down."
}

type hostsDropBacklog struct {
	oneHost
	confirmation
}

func (*hostsDropBacklog) Help() string {
	return "The host's unread events are never relayed. Accounts that wrote them are resynced, unless they are held or taken down."
}

func (c *hostsDropBacklog) Run(ctx context.Context, app *kong.Context) error {
	return c.changeEach(ctx, app, c.Host)
}
