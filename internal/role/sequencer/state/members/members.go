// Package members is the part of the sequencer's state that holds the nodes, and their ingest sessions.
package members

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Machine holds the members. Its caller holds the ledger's lock.
type Machine struct {
	*ledger.Ledger
	storage *storage.Machine
	nodes   map[model.NodeID]*Row
	dirty   map[model.NodeID]bool
}

// Row is a member as it is stored.
type Row struct {
	model.Node
	Session   model.Session // 0 if none is open
	LastBatch uint64
	Open      []model.ExtentID
	Voted     bool `cbor:",omitempty"` // it has lost a vote, or succeeds a voter, since Version5
	// Replaced is set when a new node takes its address, which can be before it is known to be down.
	Replaced bool `cbor:",omitempty"`
}

// RemoveNode drops a member, or an awaited store. Only a member that is dropped ForGood may not join again.
type RemoveNode struct {
	ID      model.NodeID
	ForGood bool
}

// New returns a machine that is to be loaded.
func New(l *ledger.Ledger, s *storage.Machine) *Machine {
	return &Machine{Ledger: l, storage: s, dirty: map[model.NodeID]bool{}}
}

// Load reads the members from the store.
func (m *Machine) Load() error {
	m.nodes = map[model.NodeID]*Row{}
	return ledger.EachRow(m.DB.Reader, ledger.Nodes.Key(), nil, func(_ []byte, n *Row) bool { m.nodes[n.ID] = n; return true })
}

// Store adds the changed rows to the write.
func (m *Machine) Store() { ledger.StoreRows(m.Write.Blind, ledger.Nodes, m.nodes, m.dirty) }

// Node is nil for one that is no member.
func (m *Machine) Node(id model.NodeID) *model.Node {
	if n := m.nodes[id]; n != nil {
		return &n.Node
	}
	return nil
}

// All returns the members, by id.
func (m *Machine) All() (all []model.Node) {
	for _, id := range slices.Sorted(maps.Keys(m.nodes)) {
		all = append(all, m.nodes[id].Node)
	}
	return all
}

// maxSyncCopies is how many stores sync a batch in a cluster that has that many.
const maxSyncCopies = 2

func (m *Machine) SetNodes(nodes []model.Node) {
	var joined []model.Node
	for _, node := range nodes {
		if slices.Contains(m.Policy.Removed, node.ID) {
			continue
		}
		n := m.nodes[node.ID]
		if n == nil {
			n = &Row{Voted: m.Reached(model.Version5) && m.succeedsVoter(&node)}
			node.Succeeds = cmp.Or(m.predecessor(&node), node.Succeeds)
			m.nodes[node.ID], joined = n, append(joined, node)
			m.welcome(&node)
		}
		if !node.Down && (n.Down || n.Addr != node.Addr) { // it has returned
			n.Replaced = false
		}
		n.Voted = n.Voted || n.Voter && !node.Voter && m.Reached(model.Version5)
		n.Node, m.dirty[node.ID] = node, true
		if node.Down {
			m.endSession(n)
		}
	}
	if m.Reached(model.Version5) {
		m.writeOffReplaced(joined)
	}
	// Only an operator lowers this.
	m.Totals.SyncCopies = max(m.Totals.SyncCopies, m.possibleSyncCopies())
	m.Totals.ViewVersion = m.Totals.Applied
	m.ReviewRetention(0)
}

// replaces is model.Node.Replaces. Before Version6 nodes did not say what their folders were, so any that joined counted as new.
func (m *Machine) replaces(n *model.Node, id model.NodeID, addr string) bool {
	return n.Replaces(id, addr) || !m.Reached(model.Version6) && addr == n.Addr && id != n.ID
}

// predecessor is a node whose place one that joins takes, or 0. Its folder keeps that, for a state that goes back to before.
func (m *Machine) predecessor(n *model.Node) model.NodeID {
	for _, old := range m.All() {
		if n.Replaces(old.ID, old.Addr) {
			return old.ID
		}
	}
	for _, old := range m.Totals.Awaited {
		if n.Replaces(old.ID, old.Addr) {
			return old.ID
		}
	}
	return 0
}

// writeOffReplaced gives up the members whose addresses new ones have taken. A member that only moves replaces none.
func (m *Machine) writeOffReplaced(joined []model.Node) {
	for _, n := range m.nodes {
		taken := slices.ContainsFunc(joined, func(successor model.Node) bool { return m.replaces(&successor, n.ID, n.Addr) })
		if taken && n.Addr != "" || n.Replaced {
			n.Replaced, n.WrittenOff, m.dirty[n.ID] = true, n.Down, true
		}
	}
}

// possibleSyncCopies counts a store and its successor as one. A store that drains brings back no second copy that was given up.
func (m *Machine) possibleSyncCopies() int {
	stores, shrinks := 0, m.Reached(model.Version8) && m.Totals.SyncCopies == 1
	for _, n := range m.nodes {
		if n.Roles.Has(model.Store) && !n.Replaced && (!shrinks || !n.Draining) {
			stores++
		}
	}
	return min(max(stores, 1), maxSyncCopies)
}

func (m *Machine) Remove(r *RemoveNode) {
	n := m.nodes[r.ID]
	if n == nil {
		m.stopAwaiting(func(s model.AwaitedStore) bool { return s.ID == r.ID })
		return
	}
	m.endSession(n)
	delete(m.nodes, r.ID)
	m.Totals.ViewVersion = m.Totals.Applied
	if r.ForGood {
		m.Policy.Removed, m.PolicyChanged = append(slices.Clip(m.Policy.Removed), r.ID), true
		m.Totals.SyncCopies = m.possibleSyncCopies()
	}
	m.storage.ForgetStore(r.ID)
}

// Disband forgets every member, and so all that a restored state believes of where files are. The
// stores that return say what they have, and an extent that none has is left without a store.
func (m *Machine) Disband(stores []model.Node) {
	m.reviewRetention(0) // a state of any version takes its voters' along
	defer m.reviewRetention(0)
	stores = slices.Clone(stores)
	var open []model.ExtentID
	for _, id := range slices.Sorted(maps.Keys(m.nodes)) {
		n := m.nodes[id]
		open = append(open, n.Open...)
		if n.HasFiles() && !n.WrittenOff {
			stores = append(stores, model.Node{ID: id, Addr: n.Addr})
		}
		m.Remove(&RemoveNode{ID: id})
	}
	m.await(stores)
	m.storage.DisownAtRestore(open)
	m.Totals.SyncCopies = m.possibleSyncCopies()
}

// BanConsumer changes the view, which is how every edge hears of it.
func (m *Machine) BanConsumer(addresses string, banned bool) error {
	prefix, err := netip.ParsePrefix(addresses)
	if err != nil {
		return err
	}
	bans := model.Without(m.Policy.BannedConsumers, prefix)
	switch {
	case banned && len(bans) >= control.MaxConsumerBans:
		return fmt.Errorf("%w: at most %d addresses or ranges can be banned", control.ErrUnsafe, control.MaxConsumerBans)
	case banned:
		bans = append(bans, prefix)
		slices.SortFunc(bans, netip.Prefix.Compare)
	case len(bans) == len(m.Policy.BannedConsumers):
		return fmt.Errorf("a ban on %s: %w", addresses, control.ErrNotFound)
	}
	m.Policy.BannedConsumers, m.PolicyChanged, m.Totals.ViewVersion = bans, true, m.Totals.Applied
	return nil
}
