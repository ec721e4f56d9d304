package node

import (
	"errors"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Health returns an error while the node cannot serve, and a warning while it serves with a caveat.
func (n *Node) Health() (warning string, err error) {
	beatReply, recent := n.control.LastReply()
	view := n.control.View()
	self, member := view.Node(n.self.ID)
	replaced := func(old model.Node) bool {
		return old.Voter && old.Addr == self.Addr && old.ID != self.ID && (old.WrittenOff || !old.Down)
	}
	switch {
	case n.resting.Load():
		return "", errors.New("the node is stopping")
	case n.cluster() == 0:
		return "", errors.New("the node is in no cluster yet: for a new one, run driftwood cluster init; otherwise its log says why --join leads to none")
	case !recent:
		return "", n.whyNoLeader()
	case !member || self.Down || !beatReply.Formed:
		return "", errors.New("the node is joining the cluster")
	case slices.ContainsFunc(view.Nodes, replaced):
		return "", errors.New("the node is replacing a lost voter: restart no other voter until that is done")
	case self.Draining:
		return "", errors.New("the node is being drained")
	case self.Failing:
		return "", errors.New("the disk fails or hangs: repair it, or replace the node")
	case self.Full || n.sequencerIsShort():
		return "", n.whyFull()
	case self.Voter && n.whyNoVote() != nil:
		return "", n.whyNoVote()
	case self.Relieved != 0 && (n.edge == nil || self.Relieved.Has(model.Edge)):
		return "", fmt.Errorf("the node is degraded, so others do its work until it keeps up again: %s", self.Degraded)
	case slices.Contains(beatReply.Unstored, self.ID):
		return "", errors.New("this node's hosts are not relayed, because too few stores take its events: mend its links to them, or their disks")
	case len(beatReply.Unstored) > 0:
		warning = fmt.Sprintf("the hosts of %d of the nodes are not relayed, because too few stores take their events: mend the links to the stores, or their disks", len(beatReply.Unstored))
	case beatReply.RetentionWarning != "" && !beatReply.Halted && !view.LacksStores():
		warning = beatReply.RetentionWarning
	case beatReply.Halted:
		warning = "the feed waits for the directory, while history is served: " + beatReply.DirectoryProblem
	case beatReply.DirectoryProblem != "":
		warning = "the directory does not answer, so new accounts wait and moves go unseen: " + beatReply.DirectoryProblem
	case n.whyStuck() != "":
		warning = "this spare sequencer is stuck, and could take no voter's place, as " + n.whyStuck()
	case self.Degraded != "":
		warning = "the node is degraded, and keeps only the work that no other can take: " + self.Degraded
	case self.BadClock:
		warning = "this node's clock is wrong, going by the proved time, so it reads no hosts: correct it"
	case n.control.ClockIsWrong():
		warning = "this node's clock is wrong, going by the proved time, and does not date events: correct it"
	case view.LacksStores():
		warning = "the feed has stopped, because too few stores are up and have room"
	case beatReply.Archive.Warning != "":
		warning = beatReply.Archive.Warning
	case beatReply.OfflineHosts:
		warning = "no host is connected, so no event comes in"
	case beatReply.DiskWarning != "":
		warning = beatReply.DiskWarning
	case beatReply.NoHosts:
		warning = wire.NoHostsYet
	case n.ingest != nil:
		warning = n.ingest.Warning()
	}
	if n.Roles.ReadsWindow() {
		err = beatReply.Archive.Judge(n.archive.Access())
	}
	if n.store != nil && err == nil {
		err = n.store.Health()
	}
	if n.edge != nil && err == nil {
		err = n.edge.Health()
	}
	return warning, err
}

// whyFull leaves the answer to a store that is full too, as it is if it shares the sequencer's disk.
func (n *Node) whyFull() error {
	if n.store != nil && (n.store.Usage().Full || !n.sequencerIsShort()) {
		return n.store.WhyFull()
	}
	return errors.New("the disk is full at sequencer/, where no expiry of events frees room: add room, or remove files that are not the relay's")
}

func (n *Node) sequencerIsShort() bool {
	service := n.sequencer.Load()
	return service != nil && service.Short()
}

// whyStuck leaves out the wait after a restart, which a spare's disk is not to blame for.
func (n *Node) whyStuck() string {
	if service := n.sequencer.Load(); service != nil && service.Waiting() == "" {
		return service.Stuck()
	}
	return ""
}

// whyNoVote keeps a rolling restart from going on while the cluster cannot count on this voter.
func (n *Node) whyNoVote() error {
	switch service := n.sequencer.Load(); {
	case service == nil:
	case service.Waiting() != "":
		return fmt.Errorf("this voter has restarted, and waits for %s: restart no other voter until that is done", service.Waiting())
	case service.Stuck() != "":
		return fmt.Errorf("this voter is stuck, as %s: repair it, or replace the node", service.Stuck())
	}
	return nil
}

func (n *Node) whyNoLeader() error {
	if err := n.whyNotStarted(); err != nil {
		return err
	}
	if service := n.sequencer.Load(); service != nil && service.Waiting() != "" {
		return fmt.Errorf("no leader: this voter has restarted, and waits for %s", service.Waiting())
	}
	return errors.New("no leader can be reached: most voters must be up, and each one's /xrpc/_health says what it waits for")
}
