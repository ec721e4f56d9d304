package sequencer

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

const knockInterval = 100 * time.Millisecond

// judgeNodes runs apart from watchNodes, which waits for commits that a degraded leader is slow to make.
func (s *Service) judgeNodes(ctx context.Context) error {
	for wait.Sleep(ctx, watchInterval) {
		view := s.state.Summary().View
		if self, _ := view.Node(s.Self.ID); !self.Voter && s.raft.Status().Leader != s.Self.ID {
			s.contacts.Reset(time.Now())
		}
		contacts, _ := s.contacts.All(time.Now())
		s.judge.Observe(time.Now(), view, contacts)
		s.hears.Store(int64(plan.CountAlive(contacts)))
	}
	return nil
}

// watchNodes keeps the view in step with the heartbeats and the judge.
func (o *leadership) watchNodes() error {
	o.membership.Lock()
	defer o.membership.Unlock()
	view := o.state.Summary().View
	changed := o.changedNodes(view)
	if len(changed) == 0 {
		return nil
	}
	proposal := o.propose(&state.Command{SetNodes: changed})
	for _, n := range changed {
		o.logChange(view, n)
	}
	_, err := proposal.wait(o.ctx)
	return err
}

// knock tries the ports of nodes that have fallen silent. A refusal proves that the process is gone, so nothing need wait for it.
func (o *leadership) knock(tasks *sync.WaitGroup) func() error {
	return func() error {
		contacts, _ := o.contacts.All(time.Now())
		for _, c := range contacts {
			if c.MayBeGone() {
				tasks.Go(func() {
					if rpc.Refuses(o.ctx, c.Node.Addr, knockInterval) {
						o.contacts.Refused(c.Node.Addr, time.Now())
					}
				})
			}
		}
		return nil
	}
}

func (o *leadership) changedNodes(view *model.View) []model.Node {
	var voters []model.NodeID
	for _, v := range o.raft.Status().Voters {
		voters = append(voters, v.ID)
	}
	contacts, unheard := o.contacts.All(time.Now())
	return plan.Nodes(view, contacts, unheard, voters, &o.judge)
}

func (o *leadership) logChange(view *model.View, n model.Node) {
	old, known := view.Node(n.ID)
	if !known || old.Down != n.Down || old.BadClock != n.BadClock {
		o.Log.Info("node", "addr", n.Addr, "id", n.ID, "up", !n.Down, "wrong_clock", n.BadClock)
	}
	switch {
	case n.Degraded == old.Degraded || n.Down:
	case n.Degraded != "":
		o.Log.Warn("a node lags behind its peers, and is demoted", "addr", n.Addr, "cause", n.Degraded, "progress", o.contacts.Vitals(n.ID).Progress)
	default:
		o.Log.Info("a demoted node keeps up again", "addr", n.Addr)
	}
}

// stepDown does not wait for the verdict to be committed, which a degraded leader is slow to do. Its successor comes to the same.
func (o *leadership) stepDown() error {
	view := o.state.Summary().View
	self, _ := view.Node(o.Self.ID)
	for _, n := range o.changedNodes(view) {
		if n.ID == self.ID {
			self = n
		}
	}
	if self.Relieved.Has(model.Sequencer) {
		ctx, cancel := context.WithTimeout(o.ctx, plan.DownAfter/4)
		defer cancel()
		_ = o.term.HandOver(ctx, "this node is demoted", plan.Heirs(view, o.judge.Standings(), o.Self.ID)...) // the next look tries again
	}
	return nil
}
