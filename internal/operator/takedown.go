package operator

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strconv"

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
		if err := c.post(ctx, path, change, &page); err != nil && change.Cursor == "" && isNamed(err, wire.NoEndFound) {
			return total, err
		} else if err != nil {
			return total, fmt.Errorf("stopped after %s accounts, and can safely be run again: %w", count(total.Accounts), err)
		}
		page.Accounts, page.DroppedThrough = page.Accounts+total.Accounts, cmp.Or(total.DroppedThrough, page.DroppedThrough)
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
	if total.Caveat != "" {
		c.warn("%s", total.Caveat)
	}
	return c.show(total, row(fmt.Sprintf("%s %s and %s of its accounts%s", outcome, c.Host, count(total.Accounts), alsoDropped(total.DroppedThrough))))
}

type hostsTakedown struct {
	hostAndAccounts
	confirmation
}

func (*hostsTakedown) Help() string {
	return "The host is banned, and every account on it is announced as taken down. What it sends until the ban is lifted is dropped."
}

type hostsDropBacklog struct {
	oneHost
	Through *int64 `env:"-" placeholder:"SEQ" help:"Drop up to this seq of the host's, if it does not tell its newest."`
	confirmation
}

func (*hostsDropBacklog) Help() string {
	return "The host's unread events are never relayed. Accounts that wrote them are resynced, unless they are held or taken down."
}

func (c *hostsDropBacklog) Run(ctx context.Context) error {
	query := url.Values{"host": {c.Host}}
	if c.Through != nil {
		query.Set("through", strconv.FormatInt(*c.Through, 10))
	}
	var answer wire.Done
	if err := c.post(ctx, "/admin/hosts/drop-backlog?"+query.Encode(), nil, &answer); err != nil {
		return err
	}
	if answer.DroppedThrough == nil { // a node that is not upgraded yet
		return c.done("dropped the backlog of", c.Host)
	}
	through := *answer.DroppedThrough
	return c.show(map[string]any{"done": "dropped the backlog of", "subject": c.Host, "through": through}, row(fmt.Sprintf("dropped the backlog of %s through seq %d", c.Host, through)))
}

func alsoDropped(through *int64) string {
	if through == nil {
		return ""
	}
	return fmt.Sprintf(", and dropped its backlog through seq %d", *through)
}
