package dst

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const dutyInterval = 100 * ms

// toLeader runs serve on each server that believes it leads, if the message gets there.
func (p *process) toLeader(serve func(*sequencer)) {
	for _, s := range p.world.servers {
		if s.up() && s.sequencer.Core.Leading() != 0 {
			p.sendTo(s, func() {
				if s.sequencer.Core.Leading() != 0 {
					serve(s.sequencer)
				}
			})
		}
	}
}

// call has a command applied. The answer may never come, or come twice.
func (p *process) call(command state.Command, answer func(state.Result)) {
	p.toLeader(func(q *sequencer) {
		q.propose(command, func(result state.Result) { q.reply(p, func() { answer(result) }) })
	})
}

func (q *sequencer) propose(command state.Command, applied func(state.Result)) {
	command.At = q.world.clock()
	q.Core.Propose(q.Core.Leading(), &core.Proposal{Data: command.Encode(), Local: &command, Done: func(err error) {
		if err == nil && applied != nil {
			applied(command.Result)
		}
	}})
}

// confirmed runs read once the state is known to be current.
func (q *sequencer) confirmed(read func()) {
	committed := q.world.oracle.committed()
	q.Core.Barrier(q.Core.Leading(), func(err error) {
		if err != nil {
			return
		}
		if applied := q.machine.Applied(); applied < committed {
			failf("stale read: %d passed a barrier at entry %d, after entry %d was applied", q.node, applied, committed)
		}
		read()
	})
}

// doDuties is the least that a leader must do to keep the cluster going.
func (q *sequencer) doDuties() {
	term := q.Core.Leading()
	if term == 0 {
		return
	}
	if !q.machine.Summary().View.Upgraded() {
		q.propose(state.Command{Upgrade: model.NewestVersion}, nil)
	}
	q.admitNodes()
	q.assignHosts()
	q.placeCopies()
	plan := q.world.nemesis.plan
	if done, _ := q.Core.Reconfigure(term, q.world.members(plan.voters)); done {
		q.confirmed(func() { plan.reached = true })
	}
}

func (q *sequencer) admitNodes() {
	var nodes []model.Node
	for _, s := range q.world.servers {
		nodes = append(nodes, model.Node{ID: s.ID, Addr: s.Addr, Roles: model.Store | model.Sequencer})
	}
	for _, r := range q.world.readers {
		nodes = append(nodes, model.Node{ID: r.id, Roles: model.Ingest})
	}
	view := q.machine.Summary().View
	if slices.ContainsFunc(nodes, func(n model.Node) bool { return !slices.Contains(view.Nodes, n) }) {
		q.propose(state.Command{SetNodes: nodes}, nil)
	}
	for _, n := range view.Nodes {
		if n.Roles.Has(model.Store) && q.world.serverOf(n.ID) == nil {
			q.propose(state.Command{RemoveNode: &state.RemoveNode{ID: n.ID, ForGood: true}}, nil)
		}
	}
}

func (q *sequencer) hosts() (hosts []model.Host) {
	q.machine.EachHost(0, func(h model.Host) bool { hosts = append(hosts, h); return true })
	return hosts
}

func (q *sequencer) assignHosts() {
	hosts := q.hosts()
	if len(hosts) == 0 {
		names, identities := directory()
		q.propose(state.Command{Identities: &state.Identities{Changes: identities}}, nil)
		q.propose(state.Command{Crawl: &control.Crawl{Names: names, ByOperator: true}}, nil)
	}
	for _, h := range hosts {
		if h.Node == 0 || q.world.now < faultTime && q.world.chance(0.01) {
			q.propose(state.Command{Assign: []state.Assignment{{Host: h.ID, Node: pick(q.world, q.world.readers).id}}}, nil)
		}
	}
}

func (q *sequencer) placeCopies() {
	short, _ := q.machine.Extents(func(e *model.Extent) bool { return e.Sealed && len(e.Stores) < model.Copies })
	for _, e := range short {
		q.propose(state.Command{Place: []state.Placement{{Extent: e.ID, Stores: q.chooseStores(e.Stores, nil)}}}, nil)
	}
}

// chooseStores adds to stores until there are enough, and takes those to avoid last.
func (q *sequencer) chooseStores(stores, avoid []model.NodeID) []model.NodeID {
	for _, avoided := range []bool{false, true} {
		for _, i := range q.world.rand.Perm(serverCount) {
			id := q.world.servers[i].ID
			if len(stores) < model.Copies && !slices.Contains(stores, id) && slices.Contains(avoid, id) == avoided {
				stores = append(slices.Clip(stores), id)
			}
		}
	}
	return stores
}
