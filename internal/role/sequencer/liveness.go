package sequencer

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// judgeNodes runs apart from watchNodes, which waits for commits that a degraded leader is slow to make.
func (s *Service) judgeNodes(ctx context.Context) error {
	for wait.Sleep(ctx, watchInterval) {
		view := s.state.Summary().View
		if self, _ := view.Node(s.Self.ID); !self.Voter && s.raft.Status().Leader != s.Self.ID {
			s.contacts.Reset(time.Now())
		}
		s.contacts.Observe(view, time.Now())
	}
	return nil
}

// watchNodes keeps the view in step with the heartbeats and the judge.
func (o *leadership) watchNodes() error {
	o.membership.Lock()
	defer o.membership.Unlock()
	view := o.state.Summary().View
	changed := o.verdicts(view)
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

func (o *leadership) verdicts(view *model.View) []model.Node {
	var voters []model.NodeID
	for _, v := range o.raft.Status().Voters {
		voters = append(voters, v.ID)
	}
	return o.contacts.Verdicts(view, voters, time.Now())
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

func (s *Service) roll() liveness.Roll { return s.contacts.Roll(time.Now()) }
