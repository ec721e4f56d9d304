package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strings"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/system/wait"
)

const redactionRisk = "Every event of the account that is still kept will replay as a notice of its takedown, and its bytes are erased. This cannot be undone."

type redactFlags struct {
	confirmation
	NoWait bool `env:"-" help:"Return once no replay shows the events, while their bytes are still being erased."`
}

type accountsRedact struct {
	someAccounts
	redactFlags
}

func (*accountsRedact) Help() string { return redactionRisk }

func (c *accountsRedact) Run(ctx context.Context) error {
	c.warnOfStrangers(ctx)
	return c.redact(ctx, &c.connection, wire.List(c.DIDs, func(did string) wire.AccountsChange { return wire.AccountsChange{DID: did} }))
}

type hostsRedact struct {
	connection
	redactFlags
	Host string `arg:"" help:"A host's name."`
}

func (*hostsRedact) Help() string {
	return "For each account that is on the host now: " + redactionRisk
}

func (c *hostsRedact) Run(ctx context.Context) error {
	return c.redact(ctx, &c.connection, []wire.AccountsChange{{Host: c.Host}})
}

func (f redactFlags) redact(ctx context.Context, c *connection, requests []wire.AccountsChange) error {
	var last uint64
	for _, request := range requests {
		subject := cmp.Or(request.DID, request.Host)
		total, err := c.changeAccounts(ctx, "/admin/repo/redact", "redacted", request)
		if err != nil {
			return fmt.Errorf("%s is not wholly redacted: %w", subject, err)
		}
		if err := c.done("redacted", subject); err != nil {
			return err
		}
		last = total.Redaction
	}
	defer c.nameUnconfirmed(ctx, last)
	if f.NoWait {
		return nil
	}
	return awaitErasure(ctx, c, last)
}

func awaitErasure(ctx context.Context, c *connection, redaction uint64) error {
	for {
		cluster, err := c.status(ctx)
		if cluster.Window.Erased >= redaction && err == nil {
			return c.done("erased", "their bytes from every store and the archive")
		}
		if cluster.Window.Unerasable != "" {
			return fmt.Errorf("the events are no longer served, but are not erased: %s. The relay keeps trying", cluster.Window.Unerasable)
		}
		c.meter.update("erasing: %s", strings.Join(append([]string{cmp.Or(cluster.Window.Erasing, "starting")}, cluster.Window.Problems...), "; "))
		if (err != nil && !isNamed(err, wire.Unavailable)) || !wait.Sleep(ctx, pollEvery) {
			return errors.Join(err, errors.New("the erasure goes on without this command, and `driftwood cluster status` shows its progress"))
		}
	}
}

type accountsRedactions struct{ connection }

func (c *accountsRedactions) Run(ctx context.Context) error {
	all, err := readPages[wire.Redaction](ctx, c.get, c.meter, "/admin/repo/redactions", url.Values{}, math.MaxInt)
	if err != nil {
		return err
	}
	return c.show(all, table(all, "no redactions", row("SUBJECT", "ACCOUNTS", "WHEN"), func(r wire.Redaction) []string {
		return row(r.Subject, count(r.Accounts), when(r.At))
	})...)
}
