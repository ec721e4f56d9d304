// Package founding decides whether a node may start its sequencer on the state in its folder. A state
// that starts wrongly can lead a second history. The package does no I/O: the node asks its peers.
package founding

import (
	"cmp"
	"fmt"
	"strings"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/hold"
)

// Kind is what a node has. Nodes send it to each other.
type Kind uint8

const (
	// Unstated stands for a node that did not answer.
	Unstated Kind = iota
	// Nothing is an empty state, or none, on a node that follows no leader.
	Nothing
	// Restored is a state that is to found a group.
	Restored
	// Outdated is a state that is older than the rest of its data folder.
	Outdated
	// Unusable is another cluster's state, or one whose restore was cut short.
	Unusable
	// Voteless is a state that is not known to have a vote.
	Voteless
	// Current is a state with a vote and nothing known against it, or any node that follows a leader.
	Current
)

// Holding is a node's account of its state.
type Holding struct {
	Kind Kind
	// Entries is how many a Restored state has committed.
	Entries uint64 `cbor:",omitempty"`
}

// Peer is a node, or an address that did not answer.
type Peer struct {
	ID   model.NodeID // 0 if it did not answer
	Addr string
	Holding
}

// Step is what a node does next.
type Step uint8

const (
	// Wait asks again. If an operator ends it, the state founds a group.
	Wait Step = iota
	// Start opens the state as it is.
	Start
	// Found makes the state the only member of a new group.
	Found
	// Yield sets the state aside, and starts empty.
	Yield
)

// Decide returns the next step of a node, and its reason, given all peers that it should have heard.
func Decide(self Peer, peers []Peer) (Step, hold.Wait) {
	switch self.Kind {
	case Restored:
		return decideRestored(self, peers)
	case Outdated:
		// Recovery then keeps it from voting for any log that is behind that voter's.
		if addrsOf(peers, func(p Peer) bool { return p.Kind == Current }) == "" {
			return Wait, hold.Wait{For: "sequencer/ is an older copy than the rest of the data folder, and no other voter has a current one: " +
				"stop the node, and put the right one back (is its disk mounted?) or, to go back to this one, run driftwood restore"}
		}
	case Unusable:
		return Wait, hold.Wait{For: "sequencer/ belongs to another cluster, or a restore into it was cut short: " +
			"stop the node, and put the right one back, run driftwood restore, or delete it if other voters have theirs"}
	}
	return Start, hold.Wait{}
}

// decideRestored lets a state found a group only once it is the only one left. Of two that were restored, the one that is behind yields.
func decideRestored(self Peer, peers []Peer) (Step, hold.Wait) {
	kept := addrsOf(peers, func(p Peer) bool { return p.Kind == Outdated || p.Kind == Voteless || p.Kind == Current })
	ahead := addrsOf(peers, func(p Peer) bool {
		return p.Kind == Restored && cmp.Or(cmp.Compare(p.Entries, self.Entries), cmp.Compare(p.ID, self.ID)) > 0
	})
	rivals := addrsOf(peers, func(p Peer) bool { return p.Kind == Restored })
	silent := strings.Join(Silent(peers), ", ")
	switch {
	case kept != "":
		return Wait, hold.Wait{For: fmt.Sprintf("this node was restored, but the cluster lives on at %s: if the restore is to replace it, stop every node there and move its sequencer/ aside; "+
			"if it is a rehearsal, give its nodes a cluster secret of their own; if it is a mistake, stop this node", kept)}
	case ahead != "":
		return Yield, hold.Wait{For: fmt.Sprintf("%s was restored too, from a state that is no older", ahead)}
	case rivals != "":
		return Wait, hold.Wait{For: fmt.Sprintf("this node was restored, and waits for %s, which was restored too, to set its state aside", rivals)}
	case silent != "":
		return Wait, hold.Wait{
			Name:   hold.LostNodes,
			For:    fmt.Sprintf("this node was restored, and waits to hear from %s that it has no state: start it with this program", silent),
			SkipIf: "that node is lost for good",
		}
	}
	return Found, hold.Wait{}
}

// Silent returns the addresses that did not answer.
func Silent(peers []Peer) (addrs []string) {
	for _, p := range peers {
		if p.Kind == Unstated {
			addrs = append(addrs, p.Addr)
		}
	}
	return addrs
}

func addrsOf(peers []Peer, match func(Peer) bool) string {
	var addrs []string
	for _, p := range peers {
		if match(p) {
			addrs = append(addrs, p.Addr)
		}
	}
	return strings.Join(addrs, ", ")
}
