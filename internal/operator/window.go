package operator

import (
	"cmp"
	"context"
	"fmt"

	"driftwood.example/driftwood/internal/api/wire"
)

const skipLostRisk = "Events that no store can give now are given up for good, even if their store comes back. Start every store that can be started first."

type skipLost struct {
	clusterConnection
	Yes bool `env:"-" help:"Confirm that the events will not come back."`
}

func (*skipLost) Help() string { return skipLostRisk }

func (c *skipLost) Run(ctx context.Context) error {
	if !c.Yes {
		return unconfirmed(skipLostRisk)
	}
	return c.change(ctx, "/admin/cluster/skip-lost", nil, "gave up", "the events that no store can give")
}

// windowSummary is the rows of `cluster status` that concern segments.
func windowSummary(w wire.Window) [][]string {
	segments := fmt.Sprintf("%s, with %s events in %s; the last %s are not rewritten yet", count(w.Segments), count(w.Events), size(w.Bytes), span(w.WaitingSeconds))
	rows := [][]string{{"Segments", segments}}
	if w.Archived > 0 {
		rows = append(rows, row("Archive", fmt.Sprintf("%s in %s segments; %s more wait on the stores", size(w.ArchivedBytes), count(w.Archived), count(w.Segments-w.Archived))))
	}
	if w.Erased < w.Redactions {
		rows = append(rows, row("Erasing", cmp.Or(w.Erasing, "starting")))
	}
	for _, problem := range w.Problems {
		rows = append(rows, row("Problem", problem))
	}
	return rows
}
