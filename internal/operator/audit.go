package operator

import (
	"context"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
)

type auditCommand struct {
	connection
	Since   time.Duration `env:"-" placeholder:"DURATION" help:"Go back only so far, such as 24h."`
	Actor   string        `env:"-" placeholder:"NAME" help:"Only the changes of this token, or of admin."`
	Subject string        `env:"-" placeholder:"TEXT" help:"Only those whose subject contains this."`
}

func (c *auditCommand) Run(ctx context.Context) error {
	if c.Since < 0 {
		return errors.New("--since cannot be negative")
	}
	query := url.Values{"actor": {c.Actor}, "subject": {c.Subject}, "limit": {strconv.Itoa(control.MaxPage)}}
	if c.Since > 0 {
		query.Set("since", time.Now().Add(-c.Since).Format(time.RFC3339Nano))
	}
	acts := []wire.Act{}
	for more := true; more; {
		var page wire.Audit
		if err := c.get(ctx, "/admin/audit", query, &page); err != nil {
			return err
		}
		acts, more = append(acts, page.Acts...), page.Cursor != ""
		query.Set("cursor", page.Cursor)
		c.meter.update("listed %s changes", count(len(acts)))
	}
	return c.show(acts, table(acts, "no change was found", row("TIME", "ACTOR", "FROM", "REQUEST", "SUBJECT", "REASON"), actRow)...)
}

func actRow(act wire.Act) []string {
	subject := act.Subject
	for _, name := range slices.Sorted(maps.Keys(act.Details)) {
		subject += " " + name + "=" + act.Details[name]
	}
	return row(act.At.Format(time.RFC3339), act.Actor, act.From, strings.TrimPrefix(act.Request, "/admin/"), subject, act.Reason)
}
