package members

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// Judge runs on every sequencer. It is apart from WatchNodes, which waits for commits that a degraded leader is slow to make.
func Judge(ctx context.Context, id model.NodeID, machine *state.Machine, raft *consensus.Node, contacts *liveness.Monitor) error {
	var ballot ballot
	for demoted := false; wait.Tick(ctx, machine.Summary().View.Vigil(leading.WatchInterval)); {
		view := machine.Summary().View
		self, _ := view.Node(id)
		if !self.Voter && raft.Status().Leader != id {
			contacts.Reset(time.Now())
		}
		if demoted != (self.Degraded != "" || contacts.Shares().Weak(id)) {
			demoted = !demoted
			raft.SetDemoted(demoted)
		}
		contacts.Observe(view, time.Now())
		if self.Voter {
			ballot.prepare(view, contacts, raft)
		}
	}
	return nil
}

// WatchNodes keeps the view in step with the verdicts. Faults come together and slow the
// commits, so neither a further demotion nor the moves of hosts wait for one that is on its way.
func (l *Leader) WatchNodes(moveHosts func(*state.Summary)) error {
	l.changing.Lock()
	defer l.changing.Unlock()
	l.logLoad()
	foreseen := l.State.Summary()
	view, proposed := foreseen.View, map[model.NodeID]bool{}
	var last leading.Proposal
	for changed := l.verdicts(view); len(changed)+len(proposed) > 0; {
		if len(changed) > 0 {
			last, foreseen = l.Propose(&state.Command{SetNodes: changed}), foresee(*foreseen, changed)
		}
		for _, n := range changed {
			proposed[n.ID] = true
			l.logChange(view, n)
		}
		moveHosts(foreseen) // at once, or a sync that began meanwhile would leave them to the next
		select {
		case <-last.Entry.Done():
			_, err := last.Wait(l.Ctx)
			return err
		case <-l.Ctx.Done():
			return nil
		case <-time.After(leading.WatchInterval):
		}
		changed = slices.DeleteFunc(l.verdicts(view), func(n model.Node) bool { return proposed[n.ID] || n.Down || n.Degraded == "" })
	}
	return nil
}

func (l *Leader) verdicts(view *model.View) []model.Node {
	var voters []model.NodeID
	for _, v := range l.Voters() {
		voters = append(voters, v.ID)
	}
	return l.Contacts.Verdicts(view, voters, time.Now())
}

func (l *Leader) logLoad() {
	was := l.underLoad
	if l.underLoad = l.Contacts.UnderLoad(); l.underLoad && !was {
		l.Log.Warn("over a third of the nodes are slow, which is taken for load: they keep their work")
	}
	before := l.shares
	l.shares = l.Contacts.Shares()
	for _, n := range l.State.Summary().View.Nodes {
		if share := l.shares.Of(n.ID); share < before.Of(n.ID) {
			l.Log.Info("a node has more than it can carry, and gets a smaller share", "addr", n.Addr, "percent", int(100*share))
		} else if share == 1 && before.Of(n.ID) < 1 {
			l.Log.Info("a node has its whole share again", "addr", n.Addr)
		}
	}
}

func (l *Leader) logChange(view *model.View, n model.Node) {
	old, known := view.Node(n.ID)
	if !known || old.Down != n.Down || old.BadClock != n.BadClock {
		l.Log.Info("node", "addr", n.Addr, "id", n.ID, "up", !n.Down, "wrong_clock", n.BadClock)
	}
	switch {
	case n.Degraded == old.Degraded || n.Down:
	case n.Degraded != "":
		l.Log.Warn("a node lags behind its peers, and is demoted", "addr", n.Addr, "cause", n.Degraded, "progress", l.Contacts.Vitals(n.ID).Progress)
	default:
		l.Log.Info("a demoted node keeps up again", "addr", n.Addr)
	}
}

// foresee returns the summary as some verdicts will leave it.
func foresee(summary state.Summary, verdicts []model.Node) *state.Summary {
	view := *summary.View
	view.Nodes = slices.Clone(view.Nodes)
	for _, changed := range verdicts {
		if i := slices.IndexFunc(view.Nodes, func(n model.Node) bool { return n.ID == changed.ID }); i >= 0 {
			view.Nodes[i] = changed
		}
	}
	summary.View = &view
	return &summary
}
