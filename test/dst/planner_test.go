package dst

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	watchInterval = 50 * ms
	repairAfter   = 4 * time.Second
	diskFree      = 1 << 30
)

// planner gives the leader's real decisions their clock, in the runs where those replace the random ones.
type planner struct {
	*sequencer
	heartbeats *liveness.Monitor
	looked     time.Time // for a sabotage

	// The rest belongs to a term.
	term    uint64
	mover   plan.Mover
	copies  plan.CopyWatch
	writers *plan.Writers
	// busy has the tasks whose commands are on their way through the log.
	busy map[string]bool
}

func startPlanner(q *sequencer) *planner {
	p, s := &planner{sequencer: q, looked: q.world.clock(), heartbeats: liveness.NewMonitor(q.world.clock())}, q.server
	q.sendHeartbeats(model.Node{ID: s.ID, Addr: s.Addr, Roles: model.Store | model.Sequencer}, func(v *control.Vitals) {
		if v.Progress.Disk = ms; !q.world.sabotage.disksSeemWell {
			v.Progress.Disk = s.diskLatency()
		}
	})
	q.every(watchInterval, p.watch)
	return p
}

func (p *process) sendHeartbeats(self model.Node, measure func(*control.Vitals)) {
	w, started := p.world, p.world.now
	p.every(control.HeartbeatInterval, func() {
		progress := control.Progress{Uptime: w.now - started}
		beat := &control.Heartbeat{Node: self, Clock: w.clock(), Vitals: control.Vitals{DiskFree: diskFree, Progress: progress}}
		measure(&beat.Vitals)
		for _, s := range w.servers {
			// Only a voter can come to lead.
			if slices.Contains(w.nemesis.plan.voters, s.ID) || s.up() && s.sequencer.Core.Leading() != 0 {
				p.sendTo(s, func() { s.sequencer.planner.hear(beat) })
			}
		}
	})
}

// hear takes a heartbeat. One that has waited in a socket is not read at once.
func (p *planner) hear(beat *control.Heartbeat) {
	w := p.world
	record := func() { p.heartbeats.Record(beat, w.clock()) }
	if w.now == p.pausedUntil {
		p.after(w.between(50*ms, 200*ms), record)
	} else {
		record()
	}
}

func (p *planner) watch() {
	now, summary := p.world.clock(), p.machine.Summary()
	for ; p.world.sabotage.stallsCount && p.looked.Before(now); p.looked = p.looked.Add(watchInterval) {
		p.heartbeats.All(p.looked)
	}
	p.heartbeats.Observe(summary.View, now)
	if term := p.Core.Leading(); !p.serves() || term != p.term {
		if p.serves() {
			p.term, p.mover, p.copies, p.writers, p.busy = term, plan.Mover{}, plan.CopyWatch{}, new(plan.Writers), map[string]bool{}
		}
		return
	}
	if !p.busy["nodes"] {
		p.watchNodes(summary.View)
	}
	if !p.busy["hosts"] && (!p.world.sabotage.hostsStay || summary.Bounds.Head == 0) {
		p.moveHosts(plan.Cluster{Summary: summary, Roll: p.heartbeats.Roll(now)})
	}
}

func (p *planner) commit(task string, command state.Command, applied func()) {
	busy := p.busy
	busy[task] = true
	p.world.oracle.tally["planned "+task]++
	p.propose(command, func(state.Result) { busy[task] = false; applied() })
}

func (p *planner) watchNodes(view *model.View) {
	w := p.world
	var voters []model.NodeID
	for _, m := range p.Core.Status().Voters {
		voters = append(voters, m.ID)
	}
	if changed := p.heartbeats.Verdicts(view, voters, w.clock()); len(changed) > 0 {
		w.tracef("%d sets nodes: %+v", p.node, changed)
		p.commit("nodes", state.Command{SetNodes: changed}, func() { w.oracle.noteVerdicts(changed) })
	} else if self, _ := view.Node(p.node); self.Relieved.Has(model.Sequencer) {
		_, _ = p.Core.HandOver("a test")
	}
}

func (p *planner) moveHosts(cluster plan.Cluster) {
	w := p.world
	hosts := func(yield func(plan.HostLoad) bool) {
		p.machine.Hosts(0)(func(h model.Host) bool { return yield(plan.HostLoad{ID: h.ID, Node: h.Node, Cost: w.crowd.cost(h)}) })
	}
	for id, c := range cluster.Contacts {
		if c.Gone = w.sabotage.noBudget; c.Vitals.Throttle != 0 && w.sabotage.throttleStopsAll {
			clear(cluster.Ratings)
		}
		cluster.Contacts[id] = c
	}
	if moves := p.mover.Next(w.clock(), cluster, hosts); len(moves) > 0 {
		w.tracef("%d moves %d hosts", p.node, len(moves))
		p.commit("hosts", state.Command{Assign: moves}, func() { w.oracle.tally["move"] += len(moves) })
	}
}

func (p *planner) stores() plan.Stores {
	patience := repairAfter
	if p.world.sabotage.nobodyIsLost {
		patience = time.Hour
	}
	return plan.NewStores(p.machine.Summary().View, p.heartbeats.Roll(p.world.clock()), patience)
}

func (p *planner) ready() bool { return p.term == p.Core.Leading() }

// doTasks does what the leader does more seldom.
func (p *planner) doTasks() {
	stores, catalog := p.stores(), p.machine.Catalog()
	if !p.busy["copies"] && p.copies.Due(stores, catalog) {
		extents, more := stores.Candidates(catalog)
		forget, placements, postponed := stores.Copies(extents)
		for _, id := range forget {
			p.commit("removal", state.Command{RemoveNode: &state.RemoveNode{ID: id}}, func() { p.heartbeats.Forget(id) })
		}
		done := func() {
			if !postponed && !more {
				p.copies.Done(stores, catalog)
			}
		}
		if len(placements) > 0 {
			p.commit("copies", state.Command{Place: placements}, done)
		} else {
			done()
		}
	}
	if self, _ := stores.View.Node(p.node); self.Voter && self.Addr == p.server.Addr && p.world.nemesis.plan.reached {
		p.seat(plan.Voters(stores.View, stores.Lost))
	}
}

// seat tells the nemesis of the new voters first, since it must not take data from too few.
func (p *planner) seat(nodes []model.Node) {
	n := &p.world.nemesis
	next := &wish{fewest: min(len(nodes), n.fewestVoters())}
	for _, node := range nodes {
		if p.world.serverOf(node.ID) == nil {
			return // the view does not show yet that it is gone
		}
		next.voters = append(next.voters, node.ID)
	}
	if !slices.Equal(slices.Sorted(slices.Values(next.voters)), slices.Sorted(slices.Values(n.plan.voters))) {
		p.world.tracef("%d wants the voters %d", p.node, next.voters)
		p.world.oracle.tally["planned voters"]++
		n.plan = next
	}
}

func (o *oracle) noteVerdicts(nodes []model.Node) {
	for _, n := range nodes {
		if n.Down || n.Degraded != "" {
			o.blamed[n.ID] = true
			o.tally["verdict"]++
		}
	}
}
