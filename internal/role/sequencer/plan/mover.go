package plan

import (
	"iter"
	"math"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	// A silent or late node loses movesPerCore hosts in each silenceStep for each core of the other readers, but at least movesPerStep,
	// and the rest at liveness.LostAfter. So a pause costs those a twentieth of their time, and a large cluster does not wait to dial.
	movesPerCore, movesPerStep = 25, 100
	silenceStep                = 300 * time.Millisecond
	everything                 = math.MaxInt32

	// Without a fault, hosts move once in a round: drainMoves from a node that an operator empties,
	// or else slowMoves to nodes with less than their share.
	round                 = time.Second
	drainMoves, slowMoves = 300, 50
)

// HostLoad is a host that should be read.
type HostLoad struct {
	ID    model.HostID
	Node  model.NodeID
	Cost  int64 // from model.Host.Cost
	Reach Reach
	// Dormant hosts are shown to a Mover a page at a time. They count for nothing on a reader.
	Dormant bool
	// InRepair says that a check of its list or of an account is due.
	InRepair bool
	// Owes says that an account's records are owed, and LongEntry that many of one's have been sent. A new reader fetches and sends them all again.
	Owes, LongEntry bool
}

// worth is the traffic that moving a host shifts, for the work that this wastes. It bars no move, since any host can have a debt at will.
func (h HostLoad) worth() float64 {
	switch {
	case h.LongEntry:
		return float64(h.Cost) / 1024
	case h.Owes:
		return float64(h.Cost) / 8
	}
	return float64(h.Cost)
}

// awaitsSilence reports a host whose repair counts up to half a minute of silence, which a new reader would begin again.
func (h HostLoad) awaitsSilence() bool { return h.InRepair && h.Cost < 10*quietCost }

// Reach is what a host's reader last said of its connection.
type Reach uint8

// Unknown also stands for a host that has asked to be left alone.
const (
	Unknown Reach = iota
	Connected
	Failing
	Dialling // for the first time
)

// Cluster is what a Mover knows of the nodes.
type Cluster struct {
	*state.Summary
	liveness.Roll
	Leader model.NodeID
}

// Mover decides, for one term, which node reads each host. A host stays with its node, even one that is down,
// until the Mover moves it. Every move costs a dial, so each has a budget. The zero value is ready for use.
type Mover struct {
	planned   state.Summary
	shares    model.Shares // a fall of one begins a round
	nextRound time.Time
	allowed   map[model.NodeID]int // how many hosts each node that is away has had to give up
	retrials  retrials
}

// Next returns the moves to make. Call it many times a second, and not while its last moves are on their way.
// It walks the hosts only if there may be something to do.
func (m *Mover) Next(now time.Time, c Cluster, hosts iter.Seq[HostLoad]) []state.Assignment {
	newRound := !now.Before(m.nextRound) || slices.ContainsFunc(c.View.Nodes, func(n model.Node) bool { return c.Shares.Of(n.ID) < m.shares.Of(n.ID) })
	due := newRound || c.View != m.planned.View || c.Unassigned != m.planned.Unassigned
	allowed, budgets := map[model.NodeID]int{}, map[model.NodeID]int{}
	for _, n := range c.View.Nodes {
		switch {
		case n.Takes(model.Ingest):
		case n.Draining && !n.Down && n.Degraded == "" && mayReturn(n):
			budgets[n.ID] = 0
			if newRound {
				budgets[n.ID] = drainMoves
			}
		default:
			allowed[n.ID] = max(c.allowance(n), m.allowed[n.ID])
			due = due || allowed[n.ID] > m.allowed[n.ID]
			if allowed[n.ID] < everything {
				budgets[n.ID] = allowed[n.ID] - m.allowed[n.ID]
			}
		}
	}
	m.planned, m.shares, m.allowed = *c.Summary, c.Shares, allowed
	if !due {
		return nil
	}
	if newRound {
		m.nextRound = now.Add(round)
	}
	p := newPlacement(c)
	if len(p.readers) == 0 {
		return nil
	}
	p.deal(p.sort(hosts, budgets))
	if newRound && len(p.moves) == 0 && len(c.View.Nodes) > 1 {
		m.retrials.retry(&p, hosts, now)
		p.suits = func(h HostLoad, to model.NodeID) bool {
			return h.Reach != Failing && !h.awaitsSilence() && !slices.Contains(m.retrials.hosts[h.ID].bars(now), to)
		}
		p.weighLeading()
		p.even()
	}
	return p.moves
}

// mayReturn reports whether a node would take hosts if it were not down, demoted or drained.
func mayReturn(n model.Node) bool {
	n.Down, n.Relieved, n.Draining = false, 0, false
	return n.Takes(model.Ingest)
}

// allowance is how many hosts a node that takes none is to have lost by now.
func (c Cluster) allowance(n model.Node) int {
	trouble := c.Trouble(n.ID)
	if !mayReturn(n) || n.Draining || trouble >= liveness.LostAfter || Superseded(c.View, n) {
		return everything
	}
	cores := 0
	for _, other := range c.View.Nodes {
		if other.Takes(model.Ingest) && c.Sound(other.ID) {
			cores += c.Contacts[other.ID].Vitals.Progress.Cores
		}
	}
	return max(movesPerStep, movesPerCore*cores) * int(trouble/silenceStep)
}
