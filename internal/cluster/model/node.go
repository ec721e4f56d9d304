// Package model names the things that the roles exchange: nodes, hosts,
// accounts, extents, batches and order records. It does no I/O.
package model

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// NodeID is drawn at random when a data folder is created, so a machine that
// returns with an empty disk is a new node.
type NodeID uint64

func (id NodeID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Roles is a set of roles.
type Roles uint8

const (
	Ingest Roles = 1 << iota
	Store
	Sequencer
	Edge
	AllRoles = Ingest | Store | Sequencer | Edge
)

var roleNames = []string{"ingest", "store", "sequencer", "edge"}

// ParseRoles reads a comma-separated list of role names.
func ParseRoles(list string) (Roles, error) {
	var roles Roles
	for name := range strings.SplitSeq(list, ",") {
		i := slices.Index(roleNames, strings.ToLower(strings.TrimSpace(name)))
		if i < 0 {
			return 0, fmt.Errorf("unknown role %q: choose from %s", name, AllRoles)
		}
		roles |= 1 << i
	}
	return roles, nil
}

// Has reports whether r includes role.
func (r Roles) Has(role Roles) bool { return r&role != 0 }

func (r Roles) String() string {
	var names []string
	for i, name := range roleNames {
		if r.Has(1 << i) {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// Node is a member of the cluster.
type Node struct {
	ID        NodeID
	Addr      string // where other nodes reach it
	Roles     Roles
	Retention time.Duration // what the node was started with
	Down      bool          // not heard from lately
	Resting   bool          // it is handing its work over before it stops
	BadClock  bool          // its clock disagrees with the proved time, so it reads no hosts
	Full      bool          // its store takes no more data
	Failing   bool          // its store's disk has not completed a write for long
	Draining  bool          // an operator is emptying it
	Voter     bool
	// WrittenOff is set if an operator drained the node while it was down, or an empty one took its address. Until it
	// returns, readers do not wait for its copies. Every release decodes the field, under the name of one that is unused.
	WrittenOff bool `cbor:"Stranded"`
	// Degraded says how the node lags behind its peers, if it does. Relieved are the roles that others then do for it.
	Degraded string `cbor:",omitempty"`
	Relieved Roles  `cbor:",omitempty"`
	// FormerStore is set, from Version5 on, while a node without the role has files of events.
	FormerStore bool `cbor:",omitempty"`
	// Fresh is set while its folder has never been a member's, and Succeeds is the node that it then replaced. They need Version6.
	Fresh    bool   `cbor:",omitempty"`
	Succeeds NodeID `cbor:",omitempty"`
	// Zone is in the view from Version6 on.
	Zone Zone `cbor:",omitempty"`
}

// Replaces reports whether n, which joins, takes the place of a node that was last at an address. One that has only moved there does not.
func (n Node) Replaces(id NodeID, addr string) bool {
	return addr == n.Addr && id != n.ID && (n.Fresh || n.Succeeds == id)
}

// HasFiles reports whether the node is a store, or a former one that has not handed everything over.
func (n Node) HasFiles() bool { return n.Roles.Has(Store) || n.FormerStore }

// Takes reports whether the node should be given new work of a role.
func (n Node) Takes(role Roles) bool {
	return (n.Roles &^ n.Relieved).Has(role) && !n.Down && !n.Resting && !n.Draining && (role != Ingest || !n.BadClock) && (role != Store || !n.Failing)
}

// Vigil is how often a job looks for trouble that another node could mend, given how often it does in a cluster.
// A lone node has none to turn to, and such looks would be most of what it does while idle.
func (v *View) Vigil(interval time.Duration) time.Duration {
	const alone = 200 * time.Millisecond
	if len(v.Nodes) == 1 && v.Nodes[0].Voter {
		return max(interval, alone)
	}
	return interval
}

// Serves reports whether the copies on the node can be counted on. One that has given up the role only hands its copies over.
func (n Node) Serves() bool { return n.Roles.Has(Store) && !n.Down && !n.Failing }

// Leaves reports whether any copies on the node are to move to others.
func (n Node) Leaves() bool { return n.Draining || !n.Roles.Has(Store) }

// View is the cluster's membership at one moment. It is never modified.
type View struct {
	Version    uint64
	Nodes      []Node // sorted by ID
	SyncCopies int    // how many stores must sync a batch before it is claimed
	// ClusterVersion is 0 until the node has heard from a sequencer that states one.
	ClusterVersion  ClusterVersion
	BannedConsumers []netip.Prefix `cbor:",omitempty"`
	Removed         []NodeID       `cbor:",omitempty"` // for good, by an operator
	Awaited         AwaitedStores  `cbor:",omitempty"`
	Grants          RulingSet      `cbor:",omitzero"` // the rulings that have made them
	// Shares are no part of the state. Each node adds them to its own view, from the leader's last reply.
	Shares Shares `cbor:"-"`
}

// AwaitedStore was forgotten by a restore, and has not returned. It is no member, and may have any file from before.
type AwaitedStore struct {
	ID   NodeID
	Addr string
}

// AwaitedStores may list one at several addresses.
type AwaitedStores []AwaitedStore

// Has reports whether a node is among them.
func (a AwaitedStores) Has(id NodeID) bool {
	return slices.ContainsFunc(a, func(s AwaitedStore) bool { return s.ID == id })
}

// Advice says what an operator can do about the store.
func (s AwaitedStore) Advice() string {
	return "start it or, if it is lost for good, run driftwood cluster remove " + s.ID.String()
}

// Node finds a member.
func (v *View) Node(id NodeID) (Node, bool) {
	i := slices.IndexFunc(v.Nodes, func(n Node) bool { return n.ID == id })
	if i < 0 {
		return Node{}, false
	}
	return v.Nodes[i], true
}

// Serves reports whether a node is a member, and the copies on it can be counted on.
func (v *View) Serves(id NodeID) bool {
	n, member := v.Node(id)
	return member && n.Serves()
}

// Taking counts the nodes that take work of a role.
func (v *View) Taking(role Roles) int {
	return Count(v.Nodes, func(n Node) bool { return n.Takes(role) })
}

// LacksStores reports that too few stores are up and have room for any event to be saved.
func (v *View) LacksStores() bool { return !v.StoresEnoughWithout(0) }

// StoresEnoughWithout reports that events can be saved without some node.
func (v *View) StoresEnoughWithout(id NodeID) bool {
	return v.SyncCopies == 0 || v.Durable(func(n *Node) bool { return n.ID != id && n.Takes(Store) && !n.Full })
}

// Count is how many of some nodes, or of their copies, match.
func Count[T any](items []T, match func(T) bool) (n int) {
	for _, item := range items {
		if match(item) {
			n++
		}
	}
	return n
}

// Without returns a new list that lacks an item.
func Without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(other T) bool { return other == item })
}

// SameItems reports whether two lists without repeats differ only in order.
func SameItems[T comparable](a, b []T) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(item T) bool { return !slices.Contains(b, item) })
}

// Workspace is what a store of some capacity keeps from new events, so that it can rewrite when it is full.
func Workspace(capacity int64) int64 { return min(1<<30, capacity/8) }

// Margin is the room that a full store waits for, so that it does not flap.
func Margin(capacity int64) int64 { return min(64<<20, capacity/16) }

// Retention is the longest that a voter was started with. No other node's flag counts.
func (v *View) Retention() (longest time.Duration) {
	for _, n := range v.Nodes {
		if n.Voter {
			longest = max(longest, n.Retention)
		}
	}
	return longest
}
