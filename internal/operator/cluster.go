package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/secret"
	"driftwood.example/driftwood/internal/system/wait"
)

type clusterCommands struct {
	Init         clusterInit   `cmd:"" help:"Create the cluster, once, from the nodes that --join names."`
	Status       clusterStatus `cmd:"" help:"Show the nodes, the log and its copies."`
	Drain        clusterDrain  `cmd:"" help:"Move a node's hosts, copies and vote to the others."`
	Remove       clusterRemove `cmd:"" help:"Drain a node, dead or alive, and then drop it for good."`
	SkipLost     skipLost      `cmd:"" help:"Give up events and kept files that no store has, so that rewriting, replays, erasures and backfills go on."`
	SkipRecovery skipRecovery  `cmd:"" help:"End the wait that a starting node's health shows."`
	AdoptArchive adoptArchive  `cmd:"" help:"Say that no other relay needs the bucket, so that this one deletes there again."`

	FinishRestore finishRestore `cmd:"" help:"Give up what a restore has lost, and take the bucket, once the nodes have started."`
	AdmitCursors  admitCursors  `cmd:"" help:"Let consumers whose cursors a restore has lost go on, after a notice."`

	Rulings       listRulings   `cmd:"" help:"List the takedowns, bans and other rulings of moved relays, copies and trials that this relay lacks."`
	AcceptRulings acceptRulings `cmd:"" help:"Apply some of those rulings."`
	RejectRulings rejectRulings `cmd:"" help:"Go on without some of those rulings."`
}

// clusterConnection also works with the cluster secret alone, since the admin API may be off.
type clusterConnection struct {
	connection
	ClusterSecretFile string `type:"existingfile" placeholder:"FILE" help:"Read the cluster secret here, not from DRIFTWOOD_CLUSTER_SECRET. It will do in place of the admin password."`
}

// AfterApply is called by kong once the flags are read.
func (c *clusterConnection) AfterApply(app *kong.Context) error {
	text, err := secret.Read("DRIFTWOOD_CLUSTER_SECRET", c.ClusterSecretFile)
	if text != "" && c.token == "" {
		c.token = wire.ClusterToken(text)
	}
	return errors.Join(err, c.target.AfterApply(app))
}

func (c *connection) status(ctx context.Context) (cluster wire.Cluster, err error) {
	err = c.get(ctx, "/admin/cluster", nil, &cluster)
	return cluster, err
}

// ailment is why the node does not serve, or "" if it does or cannot say.
func (c *clusterConnection) ailment(ctx context.Context) string {
	if err := c.get(ctx, "/admin/cluster/health", nil, new(wire.Health)); isNamed(err, wire.Unavailable) {
		return err.Error()
	}
	return ""
}

type clusterInit struct{ clusterConnection }

func (c *clusterInit) Run(ctx context.Context) error {
	var answer wire.Done
	if err := c.post(ctx, "/admin/cluster/init", nil, &answer); err != nil {
		return err
	}
	if answer.Caveat != "" {
		return c.show(map[string]string{"done": "found", "subject": "the cluster"}, row(answer.Caveat))
	}
	waiting, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	for why := c.ailment(ctx); why != ""; why = c.ailment(ctx) {
		c.meter.update("waiting for the node to serve: %s", why)
		if !wait.Sleep(waiting, pollEvery) {
			c.warn("the node does not serve yet: %s", why)
			break
		}
	}
	return c.done("created", "the cluster")
}

type clusterStatus struct{ clusterConnection }

func (c *clusterStatus) Run(ctx context.Context) error {
	cluster, err := c.status(ctx)
	if isNamed(err, wire.Unavailable) {
		return fmt.Errorf("the cluster does not answer: %s", cmp.Or(c.ailment(ctx), "try again"))
	} else if err != nil {
		return err
	}
	slices.SortFunc(cluster.Nodes, func(a, b wire.Node) int { return cmp.Compare(a.Addr, b.Addr) })
	heading := row("ID", "ADDRESS", "ROLES", "STATE", "VOTE", "HOSTS", "CONSUMERS", "EXTENTS", "STORED", "FREE", "VERSION")
	nodes := table(cluster.Nodes, "", heading, func(n wire.Node) []string {
		return row(n.ID, n.Addr, strings.Join(n.Roles, ","), cmp.Or(strings.Join(n.Conditions, ", "), "up"), vote(n, cluster.Leader),
			count(n.Hosts), count(n.Consumers), count(n.Extents), size(n.Stored), size(n.DiskFree), version(n))
	})
	if len(cluster.Zones) > 0 {
		nodes[0] = append(nodes[0], "ZONE")
		for i, n := range cluster.Nodes {
			nodes[i+1] = append(nodes[i+1], n.Zone)
		}
	}
	return c.show(cluster, slices.Concat(summary(cluster), wire.List(cluster.Zones, zoneSummary), recordsSummary(cluster), windowSummary(cluster.Window), [][]string{nil}, nodes)...)
}

func zoneSummary(zone wire.Zone) []string {
	if zone.Survivable {
		return row("Zone "+zone.Name, "its loss would be survived")
	}
	return row("Zone "+zone.Name, "its loss would NOT be survived: "+strings.Join(zone.Risks, "; "))
}

func recordsSummary(c wire.Cluster) [][]string {
	r := c.Records
	if r == nil {
		return nil
	}
	taken := size(r.Bytes)
	if r.Budget > 0 {
		taken += " of " + size(r.Budget)
	}
	text := fmt.Sprintf("%s: %s rows in %s, %s events behind the feed", model.Patterns(r.Kept), count(r.Rows), taken, count(r.Behind))
	if r.Unkept > 0 {
		text += fmt.Sprintf("; %s accounts have records that were left out at the budget", count(r.Unkept))
	}
	if r.Owed > 0 || r.UnlistedHosts > 0 {
		text += fmt.Sprintf("; they may lack %s accounts and %s hosts, which /xrpc/_backfill names", count(r.Owed), count(r.UnlistedHosts))
	}
	rows := [][]string{{"Records", text}}
	if len(r.Importing) > 0 {
		rows = append(rows, row("Importing", fmt.Sprintf("%s: %s of about %s accounts", model.Patterns(r.Importing), count(r.Imported), count(c.Accounts))))
	}
	return rows
}

func vote(n wire.Node, leader string) string {
	switch {
	case n.Up && n.Addr == leader:
		return "leader"
	case n.Voter:
		return "voter"
	}
	return ""
}

func version(n wire.Node) string {
	switch {
	case n.Version == 0:
		return ""
	case n.Release == "":
		return fmt.Sprint(n.Version)
	}
	return fmt.Sprintf("%d (%s)", n.Version, n.Release)
}

func clusterVersion(c wire.Cluster) string {
	if slices.ContainsFunc(c.Nodes, func(n wire.Node) bool { return n.Version > c.Version }) {
		return fmt.Sprintf("%d, until every node is up and upgraded, or removed", c.Version)
	}
	return fmt.Sprint(c.Version)
}

func summary(c wire.Cluster) [][]string {
	retention := fmt.Sprintf("%s kept of %s", span(c.KeptSeconds), span(c.RetentionSeconds))
	if c.FitSeconds > 0 {
		retention += fmt.Sprintf("; the disks fit %s at this rate", span(c.FitSeconds))
	} else if c.BufferSeconds > 0 {
		retention += fmt.Sprintf("; the disks have room for %s without the bucket", span(c.BufferSeconds))
	}
	hosts := wire.List(slices.Sorted(maps.Keys(c.Hosts)), func(status string) string { return count(c.Hosts[status]) + " " + status })
	notes := wire.List(c.Halts, func(report string) []string { return row("Halted", report) })
	if c.Import != nil {
		notes = append(notes, row("Identities", importProgress(c.Import)))
	}
	for _, warning := range c.Warnings {
		notes = append(notes, row("Warning", warning))
	}
	for _, n := range c.Nodes {
		if n.Laxity != "" {
			notes = append(notes, row("Old hosts", "can be relayed while "+n.Addr+" leads, since it has "+n.Laxity))
		}
	}
	return append([][]string{
		{"Leader", fmt.Sprintf("%s, term %d", c.Leader, c.Term)},
		{"Version", clusterVersion(c)},
		{"Log", fmt.Sprintf("newest seq %d, %s in %s extents", c.Head, size(c.Bytes), count(c.Extents))},
		{"Retention", retention},
		{"Copies", fmt.Sprintf("%d; %s extents have too few, and %s have none on a live store", c.Copies, count(c.UnderReplicated), count(c.Unavailable))},
		{"Hosts", cmp.Or(strings.Join(hosts, ", "), "none: add one with `driftwood hosts add HOST`")},
		{"Accounts", fmt.Sprintf("%s, of which %s await a check and %s are held over a limit", count(c.Accounts), count(c.Marked), count(c.Held))},
		{"Directory", cmp.Or(c.DirectoryProblem, "followed")},
	}, notes...)
}
