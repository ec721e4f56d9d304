package dst

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

const taskInterval, beatInterval, rollCallTime = 100 * ms, 100 * ms, time.Second

// toLeader runs serve on each server that believes it leads, if the message gets there.
func (p *process) toLeader(serve func(*sequencer)) {
	for _, s := range p.world.servers {
		if s.up() && s.sequencer.Core.Leading() != 0 {
			p.sendTo(s, func() {
				if s.sequencer.serves() {
					serve(s.sequencer)
				}
			})
		}
	}
}

// serves reports whether the node leads, and has made the seq safe in this term.
func (q *sequencer) serves() bool { return q.Core.Leading() != 0 && q.Core.Leading() == q.resumed }

// resume makes the seq jump unless most voters vouch for the leader's log.
func (q *sequencer) resume() {
	term := q.Core.Leading()
	if term == 0 || term == q.resuming {
		return
	}
	if term != q.calling {
		q.calling, q.callEnds = term, q.world.now+rollCallTime
	}
	roll, err := q.Core.Roll(term)
	if err != nil || !roll.Decided() && q.world.now < q.callEnds {
		return
	}
	q.resuming, q.storePlans = term, new(upkeep.StorePlans)
	serve := func(state.Result) { q.resumed = term; q.after(0, func() { q.Core.Settle(term) }) }
	if roll.Vouched() || q.world.sabotage.neverJump {
		serve(state.Result{})
		return
	}
	summary := q.machine.Summary()
	q.world.oracle.tally["jump"]++
	q.propose(*plan.Resume(summary, 0, false, q.world.clock()), serve)
}

// beat is how a server, voter or not, learns of a leader and of the voters.
func (q *sequencer) beat() {
	q.toLeader(func(leader *sequencer) {
		voters := leader.Core.Status().Voters
		leader.reply(q.process, func() { q.server.disks.lastVoters = voters })
	})
}

func (q *sequencer) planStore(r *control.StoreReport, answer func(*control.StorePlan)) {
	plans := q.storePlans
	judge := func(state.Result) {
		next, takenBack := plans.Answer(q.machine, r)
		if len(takenBack) > 0 {
			q.world.oracle.tally["copy taken back"]++
			q.propose(state.Command{Place: takenBack}, nil)
		}
		answer(next)
	}
	if len(r.Whole)+len(r.Lost) > 0 {
		q.propose(state.Command{Copies: &control.StoreReport{Node: r.Node, Whole: r.Whole, Lost: r.Lost}}, judge)
		return
	}
	q.confirmed(func() { judge(state.Result{}) })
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

// doTasks is the least that a leader must do to keep the cluster going.
func (q *sequencer) doTasks() {
	term := q.Core.Leading()
	if !q.serves() {
		return
	}
	// Once the faults are over the log must come to rest, but only a tick drops a copy that was kept while a store was down.
	if q.world.now < faultTime && q.world.chance(0.2) || q.world.now >= faultTime && len(slices.Collect(q.machine.Catalog().Surplus())) > 0 {
		q.propose(state.Command{Tick: &state.Tick{Retention: time.Hour}}, nil)
	}
	if !q.machine.Summary().View.Reached(model.NewestVersion) {
		q.propose(state.Command{Upgrade: model.NewestVersion}, nil)
	}
	switch {
	case q.planner == nil:
		q.admitNodes()
		q.assignHosts()
		q.placeCopies()
	case q.planner.ready():
		q.addHosts()
		q.planner.doTasks()
	}
	wish := q.world.nemesis.plan
	if done, _ := q.Core.Reconfigure(term, q.world.members(wish.voters)); done {
		q.confirmed(func() { wish.reached = true })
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

// hosts leaves out the crowd.
func (q *sequencer) hosts() (hosts []model.Host) {
	q.machine.Hosts(0)(func(h model.Host) bool { hosts = append(hosts, h); return h.ID < hostCount })
	return hosts
}

func (q *sequencer) addHosts() {
	if len(q.hosts()) == 0 && (q.world.crowd == nil || q.machine.Summary().View.Taking(model.Ingest) == crowdReaders) {
		names, identities := directory()
		if q.world.crowd != nil {
			names = append(names, q.world.crowd.names()...)
		}
		q.propose(state.Command{Identities: &state.Identities{Changes: identities}}, nil)
		q.propose(state.Command{Crawl: &control.Crawl{Names: names, ByOperator: true}}, nil)
	}
}

func (q *sequencer) assignHosts() {
	q.addHosts()
	for _, h := range q.hosts() {
		if h.Node == 0 || q.world.now < faultTime && q.world.chance(0.01) {
			q.propose(state.Command{Assign: []state.Assignment{{Host: h.ID, Node: pick(q.world, q.world.readers).id}}}, nil)
		}
	}
}

func (q *sequencer) placeCopies() {
	short := q.machine.Extents(func(e *model.Extent) bool { return e.Sealed && len(e.Stores) < model.Copies })
	for _, e := range short {
		q.propose(state.Command{Place: []state.Placement{{Extent: e.ID, Stores: q.chooseStores(e.Stores, nil)}}}, nil)
	}
}

// moveCopy places a sealed extent on other stores, which leaves unplaced copies on the old ones.
func (q *sequencer) moveCopy() bool {
	whole := q.machine.Extents(func(e *model.Extent) bool { return e.Sealed && len(e.Whole) == model.Copies })
	if len(whole) == 0 || !q.serves() {
		return false
	}
	e := pick(q.world, whole)
	q.after(0, func() {
		q.propose(state.Command{Place: []state.Placement{{Extent: e.ID, Stores: q.chooseStores(nil, e.Stores)}}}, nil)
	})
	return true
}

// storesFor returns nil if a writer must ask again.
func (q *sequencer) storesFor(writer model.NodeID, avoid []model.NodeID) []model.NodeID {
	switch p := q.planner; {
	case p == nil:
		return q.chooseStores(nil, avoid)
	case p.ready():
		return p.writers.Choose(p.stores(), writer, avoid)
	}
	return nil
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
