package sequencer

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/sequencer/fence"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/successor"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// lastChance lets a leader that has only stalled read the directory's answer in its socket.
	lastChance = fence.OutageAfter / 8
	// nobody is a DID that tests lookups: to be told that it is unknown is an answer.
	nobody = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
)

// watchNeeds lists all that a leader gives way for.
func (o *leadership) watchNeeds(tasks *sync.WaitGroup) {
	leader := successor.Leader{ID: o.Self.ID, View: func() *model.View { return o.state.Summary().View }, Roll: o.roll, HandOver: o.term.HandOver}
	answers := func(ctx context.Context, n model.Node, probe rpc.Method[control.None, control.None]) bool {
		_, err := probe.Call(ctx, o.Net, n.Addr, &control.None{})
		return err == nil
	}
	anyVoter := func(context.Context, model.Node) bool { return true }
	for _, need := range []successor.Need{leader.Hearing(), {
		Why: "this node is demoted", Every: watchInterval,
		Lacks: func() bool {
			cause := o.demotion()
			return cause != "" && (cause != liveness.SlowDisk || o.mostVotersAreSound())
		},
		Has: anyVoter,
	}, {
		// An election would wait for slow disks, as every commit would after it. So the hosts move first.
		Why: "this node has long been demoted", Every: voterInterval, Lasts: 10 * time.Second,
		Lacks: func() bool { return o.demotion() != "" },
		Has:   anyVoter,
	}, {
		// A directory that is merely slow or busy would be so for the next leader too.
		Why: "another voter reaches the directory", Every: watchInterval, Again: 5 * time.Second,
		Lacks: func() bool { return read(o.fence, (*fence.Fence).CutOff) },
		Has: func(ctx context.Context, n model.Node) bool {
			return answers(ctx, n, probeDirectory) && wait.Sleep(ctx, lastChance)
		},
	}, {
		Why: "another voter gets answers to its lookups", Every: 2 * time.Second, Lasts: 3 * time.Second,
		Lacks: o.lookupsFail,
		Has:   func(ctx context.Context, n model.Node) bool { return answers(ctx, n, probeLookups) },
	}} {
		tasks.Go(func() { leader.Watch(o.ctx, need) })
	}
}

// demotion is why this node is not to lead, or "". It does not wait for the verdict to be
// committed, which a degraded leader is slow to do. Its successor comes to the same.
func (o *leadership) demotion() string {
	view := o.state.Summary().View
	self, _ := view.Node(o.Self.ID)
	for _, n := range o.verdicts(view) {
		if n.ID == self.ID {
			self = n
		}
	}
	if !self.Relieved.Has(model.Sequencer) {
		return ""
	}
	return self.Degraded
}

func (o *leadership) mostVotersAreSound() bool {
	roll, voters := o.roll(), o.raft.Status().Voters
	return model.Count(voters, func(m consensus.Member) bool { return roll.Sound(m.ID) }) > len(voters)/2
}

// lookupsFail also keeps the problem for health to show.
func (o *leadership) lookupsFail() bool {
	var err error
	if o.Directory.LookupsFail() {
		_, err = o.probeLookups(o.ctx, nil)
	}
	if err == nil {
		o.lookupProblem.Store(nil)
		return false
	}
	o.lookupProblem.Store(new("lookups fail: " + err.Error()))
	return outbound.RetryAfter(err) == 0 // a pause that the directory asks for is not to be dodged
}

// probeDirectory succeeds if a voter gets a prompt answer from the change feed.
var probeDirectory = rpc.Method[control.None, control.None]{Name: "sequencer.ProbeDirectory"}

func (s *Service) probeDirectory(ctx context.Context, _ *control.None) (*control.None, error) {
	ctx, cancel := context.WithTimeout(ctx, fence.CutOffAfter)
	defer cancel()
	return &control.None{}, s.Directory.Probe(ctx)
}

// probeLookups succeeds if a voter's lookup is answered.
var probeLookups = rpc.Method[control.None, control.None]{Name: "sequencer.ProbeLookups"}

func (s *Service) probeLookups(ctx context.Context, _ *control.None) (*control.None, error) {
	_, err := s.Directory.Resolve(ctx, nobody)
	return &control.None{}, err
}
