package sequencer

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// judgeNodes runs apart from watchNodes, which waits for commits that a degraded leader is slow to make.
func (s *Service) judgeNodes(ctx context.Context) error {
	for demoted := false; wait.Tick(ctx, watchInterval); {
		view := s.state.Summary().View
		self, _ := view.Node(s.Self.ID)
		if !self.Voter && s.raft.Status().Leader != s.Self.ID {
			s.contacts.Reset(time.Now())
		}
		if demoted != (self.Degraded != "") {
			demoted = !demoted
			s.raft.SetDemoted(demoted)
		}
		s.contacts.Observe(view, time.Now())
	}
	return nil
}

// watchNodes keeps the view in step with the verdicts. Faults come together and slow the
// commits, so neither a further demotion nor the moves of hosts wait for one that is on its way.
func (o *leadership) watchNodes(moves *hostMoves) error {
	o.membership.Lock()
	defer o.membership.Unlock()
	foreseen := o.state.Summary()
	view, proposed := foreseen.View, map[model.NodeID]bool{}
	var last proposal
	for changed := o.verdicts(view); len(changed)+len(proposed) > 0; {
		if len(changed) > 0 {
			last, foreseen = o.propose(&state.Command{SetNodes: changed}), foresee(*foreseen, changed)
		}
		for _, n := range changed {
			proposed[n.ID] = true
			o.logChange(view, n)
		}
		moves.propose(foreseen) // at once, or a sync that began meanwhile would leave them to the next
		select {
		case <-last.raft.Done():
			_, err := last.wait(o.ctx)
			return err
		case <-o.ctx.Done():
			return nil
		case <-time.After(watchInterval):
		}
		changed = slices.DeleteFunc(o.verdicts(view), func(n model.Node) bool { return proposed[n.ID] || n.Down || n.Degraded == "" })
	}
	return nil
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

// signs tells Raft of refusals too, so that a leader that has died is not taken for a busy one.
type signs struct {
	*liveness.Monitor
	raft *consensus.Node
}

func (s signs) Refused(addr string, now time.Time) {
	s.Monitor.Refused(addr, now)
	s.raft.Refused(addr)
}
