package node

import (
	"errors"
	"fmt"
	"strings"

	"driftwood.example/driftwood/internal/system/hold"
)

// This file words the conditions that have several causes.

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

func (n *Node) whoDissents() string {
	service := n.sequencer.Load()
	if service == nil || len(service.Dissenters()) == 0 {
		return ""
	}
	return "the log of " + strings.Join(service.Dissenters(), ", ") + " contradicts this node's: if that lasts, stop the side that is not to go on, and move its sequencer/ aside"
}

func (n *Node) waitForVoters() hold.Wait {
	service := n.sequencer.Load()
	if service == nil || service.Waiting() == "" {
		return hold.Wait{}
	}
	return hold.Wait{
		Name:   "voters",
		For:    "no leader: this voter has restarted, and waits for " + service.Waiting(),
		SkipIf: "an awaited node's data is lost for good, for which an empty folder cannot answer, and no voter runs on an old copy of its disk",
	}
}

func (n *Node) whyNoLeader() error {
	if err := n.whyNotStarted(); err != nil {
		return err
	}
	if w := n.waitForVoters(); w != (hold.Wait{}) {
		return w
	}
	return errors.New("no leader can be reached: most voters must be up, and each one's /xrpc/_health says what it waits for")
}
