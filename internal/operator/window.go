package operator

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strings"

	"driftwood.example/driftwood/internal/api/wire"
)

const skipLostRisk = "The lost events and files of kept records that `cluster status` shows are given up for good, even if their files turn up later."

type skipLost struct {
	clusterConnection
	Only string `arg:"" optional:"" help:"The seqs as FIRST-LAST, or \"records\" for the files of kept records. Nothing else is then given up."`
	Yes  bool   `env:"-" help:"Confirm that they will not come back."`
}

func (*skipLost) Help() string { return skipLostRisk }

func (c *skipLost) Run(ctx context.Context) error {
	if !c.Yes {
		cluster, _ := c.status(ctx) // without it there is only the warning
		if cluster.Window.Lost.Last > 0 {
			c.warn("%s", describeLoss(cluster.Window))
		}
		if files := cluster.Window.LostKeptFiles; files > 0 {
			c.warn("%d files of kept records are lost", files)
		}
		return unconfirmed(skipLostRisk)
	}
	lost, err := c.giveUp(ctx, url.Values{"only": {c.Only}})
	if err != nil {
		return err
	}
	var what []string
	if lost.Last > 0 {
		what = append(what, "the lost events among "+lost.String())
	}
	if lost.KeptFiles > 0 || lost.Last == 0 {
		what = append(what, "the lost files of kept records, whose accounts are fetched again")
	}
	if lost.Doubt != "" {
		c.warn("%s", lost.Doubt)
	}
	return c.done("gave up", strings.Join(what, ", and "))
}

func (c *clusterConnection) giveUp(ctx context.Context, consent url.Values) (lost wire.GivenUp, err error) {
	route := "/admin/cluster/skip-lost"
	if consent.Get("only") != "" {
		route = "/admin/cluster/skip-named?" + consent.Encode()
	}
	err = c.post(ctx, route, nil, &lost)
	return lost, err
}

func describeLoss(w wire.Window) string {
	command := "run `driftwood cluster skip-lost " + w.Lost.Name() + " --yes`"
	if w.LostDoubt != "" {
		return fmt.Sprintf("events among %s cannot be read, and %s: mend that or, to give them up for good, %s", w.Lost, w.LostDoubt, command)
	}
	return fmt.Sprintf("events among %s are on no store and in no bucket: put their files back, or %s", w.Lost, command)
}

const adoptRisk = "This relay will delete in the bucket what it no longer needs. Any other relay that has the same --archive can lose events."

type adoptArchive struct {
	clusterConnection
	Yes bool `env:"-" help:"Confirm that every other relay on this prefix has stopped for good."`
}

func (*adoptArchive) Help() string { return adoptRisk }

func (c *adoptArchive) Run(ctx context.Context) error {
	if !c.Yes {
		return unconfirmed(adoptRisk)
	}
	if err := c.post(ctx, "/admin/cluster/adopt-archive", nil, new(wire.Saving)); err != nil {
		return err
	}
	return c.done("adopted", "the archive")
}

// windowSummary is the rows of `cluster status` that concern segments.
func windowSummary(w wire.Window) [][]string {
	segments := fmt.Sprintf("%s, with %s events in %s; the last %s are not rewritten yet", count(w.Segments), count(w.Events), size(w.Bytes), span(w.WaitingSeconds))
	rows := [][]string{{"Segments", segments}}
	if w.Archived > 0 {
		rows = append(rows, row("Archive", fmt.Sprintf("%s in %s segments; %s more wait on the stores", size(w.ArchivedBytes), count(w.Archived), count(w.Segments-w.Archived))))
	}
	switch b := w.Backups; {
	case b.Bytes > 0:
		rows = append(rows, row("Backup", fmt.Sprintf("the newest in the bucket is %s old, and has %s; one is saved every %s", span(b.AgeSeconds), size(b.Bytes), span(b.EverySeconds))))
	case b.EverySeconds > 0:
		rows = append(rows, row("Backup", "none is in the bucket yet; one is saved every "+span(b.EverySeconds)))
	}
	if w.Missing > 0 {
		rows = append(rows, row("Missing", fmt.Sprintf("%s segments, with %s events, are not in the bucket", count(w.Missing), count(w.MissingEvents))))
	}
	if w.ParkedUnavailable > 0 {
		const parked = "%s extents that hold only parked commits are on no live store; no replay needs them"
		rows = append(rows, row("Parked", fmt.Sprintf(parked, count(w.ParkedUnavailable))))
	}
	if w.ReplacedFiles > 0 {
		const replaced = "%s in %s files that a backup names; they are kept until it is one retention old"
		rows = append(rows, row("Replaced", fmt.Sprintf(replaced, size(w.ReplacedBytes), count(w.ReplacedFiles))))
	}
	if w.UnknownFiles > 0 {
		rows = append(rows, row("Unknown", fmt.Sprintf("%s in %s files that this state does not know, as after a restore; they are kept for one retention, or until their room is needed", size(w.UnknownBytes), count(w.UnknownFiles))))
	}
	if w.Erased < w.Redactions {
		rows = append(rows, row("Erasing", cmp.Or(w.Erasing, "starting")))
	}
	if w.Lost.Last > 0 {
		rows = append(rows, row("Lost", describeLoss(w)))
	}
	for _, problem := range w.Problems {
		rows = append(rows, row("Problem", problem))
	}
	return rows
}
