package plan

import (
	"iter"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	backlogInterval   = 2 * time.Second
	rebalanceInterval = 5 * time.Second
)

// Placer decides, for one term, when hosts are given to readers, and to which.
type Placer struct {
	planned              *state.Summary
	rebalanceAt, shareAt time.Time
	draining             bool // some machine is full of backlog
	capacities           Capacities
	hosts                []HostLoad
}

// NewPlacer returns a Placer that is due at once.
func NewPlacer(now time.Time) *Placer {
	return &Placer{planned: new(state.Summary), rebalanceAt: now.Add(rebalanceInterval), shareAt: now}
}

// Due reports whether Next could have anything to do.
func (p *Placer) Due(now time.Time, summary *state.Summary) bool {
	return now.After(p.rebalanceAt) || now.After(p.shareAt) || summary.View != p.planned.View || summary.Unassigned != p.planned.Unassigned
}

// Next returns the moves to make. The hosts are those that should be read.
func (p *Placer) Next(now time.Time, summary *state.Summary, hosts iter.Seq[HostLoad], trust map[model.NodeID]float64, contacts map[model.NodeID]Contact) []state.Assignment {
	p.planned, p.hosts = summary, slices.AppendSeq(p.hosts[:0], hosts)
	settled, rebalance := SettledReaders(summary.View, trust), now.After(p.rebalanceAt)
	if rebalance {
		p.rebalanceAt, p.capacities = now.Add(rebalanceInterval), p.capacities.Next(settled, contacts)
	}
	moves := Hosts(summary.View, p.hosts, func(id model.NodeID) float64 { return trust[id] }, p.capacities.Of, rebalance && !p.draining)
	moves = FitSockets(summary.View, p.hosts, moves, contacts)
	if !now.After(p.shareAt) {
		return moves
	}
	shared, draining := ShareBacklog(settled, p.hosts, contacts)
	p.shareAt, p.draining = now.Add(backlogInterval), draining
	if len(moves) > 0 {
		return moves
	}
	return shared
}

// Capacities returns what has been learnt of the readers.
func (p *Placer) Capacities() Capacities { return p.capacities }
