package operator

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"driftwood.example/driftwood/internal/api/wire"
)

// showGathered prints a list that all nodes add to.
func showGathered[T any](ctx context.Context, c *connection, path, whenEmpty string, heading []string, cells func(T) []string) error {
	var all wire.Gathered[T]
	if err := c.get(ctx, path, nil, &all); err != nil {
		return err
	}
	if len(all.Silent) > 0 {
		c.warn("the list is incomplete: no answer from %s", strings.Join(all.Silent, ", "))
	}
	return c.show(all.Items, table(all.Items, whenEmpty, heading, cells)...)
}

type consumersCommand struct{ connection }

func (c *consumersCommand) Run(ctx context.Context) error {
	heading := row("ADDRESS", "NODE", "CONNECTED", "CURSOR", "BEHIND", "LAG", "SENT", "SHARD", "FORM", "CLIENT", "PROBLEM")
	return showGathered(ctx, &c.connection, "/admin/consumers", "no consumers", heading, func(r wire.Consumer) []string {
		return row(r.Address, r.Node, when(r.ConnectedAt), fmt.Sprint(r.Cursor), count(r.LagEvents), span(r.LagSeconds), size(r.Bytes), r.Shard, r.Form, r.UserAgent, r.Problem)
	})
}

type resyncsCommand struct{ connection }

func (c *resyncsCommand) Run(ctx context.Context) error {
	heading := row("ACCOUNT", "HOST", "STAGE", "FETCHED", "NEXT TRY", "LAST ERROR")
	return showGathered(ctx, &c.connection, "/admin/repairs", "no account is being checked or resynced", heading, func(r wire.Repair) []string {
		return row(r.DID, r.Host, r.Stage, size(r.Fetched), when(r.NextTry), r.LastError)
	})
}

type explainCommand struct {
	connection
	Subject string `arg:"" name:"did-or-host" help:"A DID, an at:// URI or a host."`
}

func (c *explainCommand) Run(ctx context.Context) error {
	var e wire.Explanation
	if err := c.get(ctx, "/admin/explain", url.Values{"subject": {c.Subject}}, &e); err != nil {
		return err
	}
	headline := e.Subject + " is not coming through."
	if e.Flowing {
		headline = e.Subject + " is coming through."
	}
	rows := [][]string{{headline}, nil, {"Now", e.State}, {"Next", e.Next}}
	for _, fact := range e.Facts {
		rows = append(rows, row(fact.Name, fact.Value))
	}
	return c.show(e, rows...)
}
