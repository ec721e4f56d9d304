package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
)

// effect is what a condition means for those who ask after the node.
type effect uint8

const (
	// unfit: the node cannot serve, so consumers do better on another, and no other should be restarted.
	unfit effect = iota
	// broken: the node needs an operator, but serves consumers as well as any other.
	broken
	// stalled: no new event comes through any node, so consumers do better on another relay.
	stalled
	// caveat: only the operator need know.
	caveat
)

type condition struct {
	effect effect
	why    error
}

// conditions are those that hold, the most telling first.
type conditions []condition

func (c *conditions) check(e effect, why error) {
	if why != nil {
		*c = append(*c, condition{e, why})
	}
}

func (c *conditions) when(holds bool, e effect, format string, args ...any) {
	if holds {
		c.check(e, fmt.Errorf(format, args...))
	}
}

// say takes a text that is empty unless its condition holds.
func (c *conditions) say(e effect, text string) { c.when(text != "", e, "%s", text) }

func (c conditions) first(effects ...effect) error {
	for _, found := range c {
		if slices.Contains(effects, found.effect) {
			return found.why
		}
	}
	return nil
}

func (c conditions) health() (warning string, err error) {
	if err = c.first(unfit, broken); err == nil && len(c) > 0 {
		warning = c[0].why.Error()
	}
	return warning, err
}

func (c conditions) readiness(feed bool) error {
	if err := c.first(unfit); err != nil || !feed {
		return err
	}
	return c.first(stalled)
}

// Health returns an error while the node cannot do its work, and a warning while it does so with a caveat.
func (n *Node) Health() (warning string, err error) {
	warning, err = n.conditions().health()
	// No other condition may hide these: one is the only notice before events are deleted, and one the cause of a full disk.
	reply, _ := n.control.LastReply()
	for _, text := range model.Without([]string{reply.RetentionWarning, reply.RewritingWarning}, "") {
		if err != nil {
			err = fmt.Errorf("%w; %s", err, text)
		} else {
			warning = strings.TrimPrefix(warning+"; "+text, "; ")
		}
	}
	return warning, err
}

// Readiness returns why consumers would do better on another node or, with feed, on another relay.
func (n *Node) Readiness(feed bool) error {
	n.lastProbed.Store(new(time.Now()))
	return n.conditions().readiness(feed)
}

func (n *Node) conditions() (c conditions) {
	reply, recent := n.control.LastReply()
	view := n.control.View()
	self, member := view.Node(n.self.ID)
	switch { // after each of these, nothing else is known
	case n.leaving.Load():
		return conditions{{unfit, errors.New("the node is stopping")}}
	case n.cluster() == 0:
		return conditions{{unfit, errors.New("the node is in no cluster yet: for a new one, run driftwood cluster init; otherwise its log says why --join leads to none")}}
	case !recent:
		return conditions{{unfit, n.whyNoLeader()}}
	case reply.Starting != "" && (!member || self.Down || !reply.Formed):
		return conditions{{unfit, errors.New(reply.Starting)}}
	case !member || self.Down || !reply.Formed:
		return conditions{{unfit, errors.New("the node is joining the cluster")}}
	}

	if reply.Starting != "" {
		c.check(broken, n.whyNotStarted())
		c.say(broken, reply.Starting)
	}
	replaces := slices.ContainsFunc(view.Nodes, func(old model.Node) bool {
		return old.Voter && old.Addr == self.Addr && old.ID != self.ID && (old.WrittenOff || !old.Down) || self.InheritsSeatOf(old)
	})
	c.when(replaces, unfit, "the node is replacing a lost voter: restart no other voter until that is done")
	c.when(self.Draining, unfit, "the node is being drained")
	c.when(self.Failing, unfit, "the disk fails or hangs: repair it, or replace the node")
	if self.Full || n.sequencerIsShort() {
		c.check(broken, n.whyFull())
	}
	if self.Voter {
		c.check(unfit, n.whyNoVote())
	}
	soundEdge := slices.ContainsFunc(view.Nodes, func(e model.Node) bool { return e.Takes(model.Edge) && e.Degraded == "" && !view.Far(e) })
	c.when(self.Relieved != 0 && (n.edge == nil || self.Relieved.Has(model.Edge) || soundEdge), unfit, "the node is degraded, so others do its work until it keeps up again: %s", self.Degraded)
	c.when(slices.Contains(reply.Unstored, self.ID), broken, "this node's hosts are not relayed, because too few stores take its events: mend its links to them, or their disks")
	if n.Roles.ReadsWindow() {
		c.check(unfit, reply.Archive.Judge(n.archive.Access()))
	}
	if n.store != nil {
		c.check(broken, n.store.Health())
	}
	if n.edge != nil {
		c.check(unfit, n.edge.Health())
		c.check(unfit, n.edge.Cold())
		c.say(caveat, n.edge.Warning())
	}

	for _, halt := range reply.Halts(view) {
		c.say(stalled, halt.Report)
	}
	c.when(len(reply.Unstored) > 0, caveat, "the hosts of %d of the nodes are not relayed, because too few stores take their events: mend the links to the stores, or their disks", len(reply.Unstored))
	c.say(caveat, n.whoDissents())
	c.when(reply.DirectoryProblem != "", caveat, "the directory does not answer, so new accounts wait and moves go unseen: %s", reply.DirectoryProblem)
	c.when(n.whyStuck() != "", caveat, "this spare sequencer is stuck, and could take no voter's place, as %s", n.whyStuck())
	c.when(self.Degraded != "", caveat, "the node is degraded, and keeps only the work that no other can take: %s", self.Degraded)
	c.when(self.BadClock, caveat, "this node's clock is wrong, going by the proved time, so it reads no hosts: correct it")
	c.when(n.control.ClockIsWrong(), caveat, "this node's clock is wrong, going by the proved time, and does not date events: correct it")
	c.when(reply.Unreadable, caveat, "part of the history cannot be replayed, because its stores are down: bring one of them back")
	c.say(caveat, reply.Archive.Warning)
	c.say(caveat, n.rulings.Warning())
	c.when(reply.OfflineHosts, stalled, "no host is connected, so no event comes in")
	c.say(caveat, reply.KeptWarning)
	c.say(caveat, reply.DiskWarning)
	for _, warning := range reply.Warnings {
		c.say(caveat, warning)
	}
	c.when(reply.NoHosts, caveat, wire.NoHostsYet)
	if n.ingest != nil {
		c.say(caveat, n.ingest.Warning())
		c.say(caveat, n.ingest.DirectoryWarning())
	}
	if n.Certificate != nil {
		c.say(caveat, n.Certificate.Warning())
	}
	c.say(caveat, n.backfill.Warning())
	c.say(caveat, n.api.Warning())
	return c
}
