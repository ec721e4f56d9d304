package members

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/successor"
)

// WatchNeeds has the leader give way for its own health, and for the needs of other jobs.
func (l *Leader) WatchNeeds(tasks *sync.WaitGroup, others []successor.Need) {
	leader := successor.Leader{ID: l.Self.ID, View: func() *model.View { return l.State.Summary().View }, Roll: l.Roll, HandOver: l.Raft.HandOver}
	anyVoter := func(context.Context, model.Node) bool { return true }
	own := []successor.Need{leader.Hearing(), leader.Nearness(others), {
		Why: "this node is demoted", Every: leading.WatchInterval,
		Lacks: func() bool {
			cause := l.demotion()
			return cause != "" && (cause != liveness.SlowDisk || l.mostVotersAreSound())
		},
		Has: anyVoter,
	}, {
		// An election would wait for slow disks, as every commit would after it. So the hosts move first.
		Why: "this node has long been demoted", Every: VoterInterval, Lasts: 10 * time.Second,
		Lacks: func() bool { return l.demotion() != "" },
		Has:   anyVoter,
	}}
	for _, need := range append(own, others...) {
		tasks.Go(func() { leader.Watch(l.Ctx, need) })
	}
}

// demotion is why this node is not to lead, or "". It does not wait for the verdict to be
// committed, which a degraded leader is slow to do. Its successor comes to the same.
func (l *Leader) demotion() string {
	view := l.State.Summary().View
	self, _ := view.Node(l.Self.ID)
	for _, n := range l.verdicts(view) {
		if n.ID == self.ID {
			self = n
		}
	}
	if !self.Relieved.Has(model.Sequencer) {
		return ""
	}
	return self.Degraded
}

func (l *Leader) mostVotersAreSound() bool {
	roll, voters := l.Roll(), l.Voters()
	return model.Count(voters, func(m consensus.Member) bool { return roll.Sound(m.ID) }) > len(voters)/2
}
