package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	pollEvery  = 200 * time.Millisecond
	listenTime = 2 * time.Second
	startTime  = 10 * time.Second
)

type nodeCommand struct {
	clusterConnection
	Node string `arg:"" help:"The node's id or cluster address, as 'cluster status' shows them."`
	Yes  bool   `env:"-" help:"Confirm that a single store may be left, whose disk then has the only copy of each event."`
}

// setDraining also replaces an address in c.Node with the node's id.
func (c *nodeCommand) setDraining(ctx context.Context, undo bool) error {
	var changed wire.NodeChange
	err := c.post(ctx, "/admin/cluster/drain", wire.NodeChange{Node: c.Node, Undo: undo, OneCopy: c.Yes}, &changed)
	c.Node = changed.Node
	return err
}

// awaitEmpty returns once the node holds nothing. It outlasts the election that draining the leader causes.
func (c *nodeCommand) awaitEmpty(ctx context.Context) error {
	for ok := true; ok; ok = wait.Sleep(ctx, pollEvery) {
		cluster, err := c.status(ctx)
		i := slices.IndexFunc(cluster.Nodes, func(n wire.Node) bool { return n.ID == c.Node })
		switch {
		case isNamed(err, wire.Unavailable) || ctx.Err() != nil:
			c.meter.update("waiting for a leader")
		case err != nil || i < 0:
			return err
		case !slices.Contains(cluster.Nodes[i].Conditions, wire.Draining):
			return fmt.Errorf("someone has stopped the draining of %s", c.Node)
		case cluster.Nodes[i].Hosts+cluster.Nodes[i].Extents == 0 && !cluster.Nodes[i].Voter:
			return nil
		default:
			c.meter.update("%s", stillToMove(cluster.Nodes[i], cluster))
		}
	}
	return fmt.Errorf("interrupted, but the node goes on draining: to stop that, run `driftwood cluster drain --undo %s`", c.Node)
}

func stillToMove(n wire.Node, cluster wire.Cluster) string {
	text := fmt.Sprintf("draining %s: %s extents and %s hosts left", n.Addr, count(n.Extents), count(n.Hosts))
	if n.Voter {
		text += ", and its vote"
	}
	var down []string
	for _, other := range cluster.Nodes {
		if !other.Up && slices.Contains(other.Roles, "store") && (other.ID != n.ID || cluster.Unavailable > 0) {
			down = append(down, other.Addr)
		}
	}
	if n.Extents > 0 && len(down) > 0 {
		text += "; it may wait for " + strings.Join(down, " and ") + " to return, or to be removed"
	}
	if n.Extents > 0 && !n.Up {
		text += "; if it has died since the drain began, and is lost for good, run the command again"
	}
	if cluster.Window.Lost.Last > 0 {
		text += fmt.Sprintf("; events among %s are lost, and wait for `driftwood cluster skip-lost %s --yes`", cluster.Window.Lost, cluster.Window.Lost.Name())
	}
	return text
}

type clusterDrain struct {
	nodeCommand
	Undo   bool `env:"-" help:"Stop draining, and give the node work again."`
	NoWait bool `env:"-" help:"Return at once. 'cluster status' shows the progress."`
}

func (c *clusterDrain) Run(ctx context.Context) error {
	switch err := c.setDraining(ctx, c.Undo); {
	case err != nil:
		return err
	case c.Undo:
		return c.done("stopped draining", c.Node)
	case c.NoWait:
		return c.done("draining", c.Node)
	}
	if err := c.awaitEmpty(ctx); err != nil {
		return err
	}
	return c.done("drained", c.Node)
}

type clusterRemove struct{ nodeCommand }

func (*clusterRemove) Help() string {
	return "To replace a node, start the new one first, so that the copies have somewhere to go. A removed node stops, and can come back only with an empty data folder."
}

// empty drains the node, unless it is a store that has not returned since a restore.
func (c *clusterRemove) empty(ctx context.Context) error {
	name := c.Node
	refusal := c.setDraining(ctx, false)
	if refusal == nil {
		return c.awaitEmpty(ctx)
	}
	c.Node = name
	if cluster, err := c.status(ctx); err == nil && slices.ContainsFunc(cluster.Awaited, func(s wire.AwaitedStore) bool { return s.ID == name || s.Addr == name }) {
		return nil
	}
	return refusal
}

func (c *clusterRemove) Run(ctx context.Context) error {
	if err := c.empty(ctx); err != nil {
		return err
	}
	if err := c.post(ctx, "/admin/cluster/remove", wire.NodeChange{Node: c.Node}, new(wire.Done)); err != nil {
		return err
	}
	c.warn("empty the removed node's data folder, if it still has one")
	cluster, _ := c.status(ctx) // without it there is no advice
	switch len(slices.DeleteFunc(cluster.Nodes, func(n wire.Node) bool { return !n.Voter })) {
	case 2:
		c.warn("two voters are left, and the feed stops if either does: start a third, or remove one more")
	case 1:
		c.warn("one voter is left: take the removed nodes out of its --join, or it waits for them after a reboot")
	}
	return c.done("removed", c.Node)
}
