package operator

import (
	"context"
	"net/url"
	"strings"

	"driftwood.example/driftwood/internal/api/wire"
)

// showGathered prints a list that all nodes add to.
func showGathered[T any](ctx context.Context, c *connection, path string, query url.Values, whenEmpty string, heading []string, cells func(T) []string) error {
	var all wire.Gathered[T]
	if err := c.get(ctx, path, query, &all); err != nil {
		return err
	}
	if len(all.Silent) > 0 {
		c.warn("the list is incomplete: no answer from %s", strings.Join(all.Silent, ", "))
	}
	return c.show(all.Items, table(all.Items, whenEmpty, heading, cells)...)
}

type resyncsCommand struct{ connection }

func (c *resyncsCommand) Run(ctx context.Context) error {
	heading := row("ACCOUNT", "HOST", "STAGE", "FETCHED", "NEXT TRY", "LAST ERROR")
	return showGathered(ctx, &c.connection, "/admin/repairs", nil, "no account is being checked or resynced", heading, func(r wire.Repair) []string {
		return row(r.DID, r.Host, r.Stage, size(r.Fetched), when(r.NextTry), r.LastError)
	})
}

type explainCommand struct {
	connection
	Subject string `arg:"" name:"account-or-host" help:"A DID, a handle, an at:// URI or a host."`
}

func (c *explainCommand) Run(ctx context.Context) error {
	var e wire.Explanation
	if err := c.get(ctx, "/admin/explain", url.Values{"subject": {c.Subject}}, &e); err != nil {
		return err
	}
	headline := e.Subject + " is not coming through."
	if e.Flowing {
		headline = e.Subject + " is coming through."
	} else if e.Delayed {
		headline = e.Subject + " is delayed."
	}
	rows := [][]string{{headline}, nil, {"Now", e.State}, {"Next", e.Next}}
	for _, fact := range e.Facts {
		rows = append(rows, row(fact.Name, fact.Value))
	}
	return c.show(e, rows...)
}
