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
			self := l.asJudged()
			return self.Relieved.Has(model.Sequencer) && (self.Degraded != liveness.SlowDisk || l.quorumIsQuicker(self))
		},
		Has: anyVoter,
	}, {
		// An election would wait for slow disks, as every commit would after it. So the hosts move first.
		Why: "this node has long been demoted", Every: VoterInterval, Lasts: 10 * time.Second,
		Lacks: func() bool { return l.asJudged().Relieved.Has(model.Sequencer) },
		Has:   anyVoter,
	}}
	for _, need := range append(own, others...) {
		tasks.Go(func() { leader.Watch(l.Ctx, need) })
	}
}

// asJudged does not wait for the verdict on this node to be committed, which a degraded
// leader is slow to do. Its successor comes to the same.
func (l *Leader) asJudged() model.Node {
	view := l.State.Summary().View
	self, _ := view.Node(l.Self.ID)
	for _, n := range l.verdicts(view) {
		if n.ID == self.ID {
			self = n
		}
	}
	return self
}

// quorumIsQuicker reports whether most voters' disks are sound, or have only the log while this node's must store too.
func (l *Leader) quorumIsQuicker(self model.Node) bool {
	view, roll, voters := l.State.Summary().View, l.Roll(), l.Voters()
	return model.Count(voters, func(m consensus.Member) bool {
		n, _ := view.Node(m.ID)
		return roll.Sound(m.ID) || self.Takes(model.Store) && n.Relieved.Has(model.Store) && !n.Down && roll.Contacts[m.ID].Vitals.Progress.Disk < liveness.DownAfter/2
	}) > len(voters)/2
}
