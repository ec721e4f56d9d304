package sequencer

import (
	"cmp"
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
)

// A leader whose work waits for something that another voter has gives way to that one.

const (
	// betterFor outlasts the time by which two voters can differ in noticing that a node is gone or back.
	betterFor = time.Second

	lookupCheckInterval = 2 * time.Second
	// nobody is a DID that tests lookups: to be told that it is unknown is an answer.
	nobody = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
)

func (o *leadership) giveWay(to model.NodeID, why string) {
	ctx, cancel := context.WithTimeout(o.ctx, plan.DownAfter)
	defer cancel()
	_ = o.term.HandOverTo(ctx, to, "another voter "+why) // the next look tries again
}

// compareHearing looks at what the nodes hear, of hosts and of each other.
func (o *leadership) compareHearing() func() error {
	content := time.Now()
	return func() error {
		contacts, _ := o.contacts.All(time.Now())
		o.witnesses.Store(new(plan.Witnesses(contacts)))
		o.unstored.Store(new(plan.Unstored(o.state.Summary().View, contacts)))
		if better := plan.BetterPlaced(o.state.Summary().View, contacts, o.Self.ID, o.judge.Stranded()); better == 0 {
			content = time.Now()
		} else if time.Since(content) > betterFor {
			o.giveWay(better, "hears nodes that this one does not")
			content = time.Now()
		}
		return nil
	}
}

// probeLookups succeeds if a voter's lookup is answered.
var probeLookups = rpc.Method[control.None, control.None]{Name: "sequencer.ProbeLookups"}

func (s *Service) probeLookups(ctx context.Context, _ *control.None) (*control.None, error) {
	_, err := s.Directory.Resolve(ctx, nobody)
	return &control.None{}, err
}

// compareLookups tries its own last, so that a directory which has only just returned moves nothing.
func (o *leadership) compareLookups() error {
	var able model.NodeID
	for _, voter := range o.raft.Status().Voters {
		if voter.ID != o.Self.ID && able == 0 && o.lookupProblem.Load() != nil {
			ctx, cancel := context.WithTimeout(o.ctx, lookupCheckInterval)
			if _, err := probeLookups.Call(ctx, o.Net, voter.Addr, &control.None{}); err == nil {
				able = voter.ID
			}
			cancel()
		}
	}
	var err error
	if o.Directory.LookupsFail() {
		_, err = o.probeLookups(o.ctx, nil)
	}
	if err == nil {
		o.lookupProblem.Store(nil)
		return nil
	}
	o.lookupProblem.Store(new("lookups fail: " + err.Error()))
	if able != 0 && outbound.RetryAfter(err) == 0 { // a pause that the directory asks for is not to be dodged
		o.giveWay(able, "gets answers to its lookups")
	}
	return nil
}

// directoryProblem says what is wrong with the change feed or else with lookups, and whether the feed waits for that.
func (o *leadership) directoryProblem() (problem string, halted bool) {
	problem, halted = o.fence.problem()
	if lookups := o.lookupProblem.Load(); problem == "" && lookups != nil && o.Directory.LookupsFail() {
		problem = *lookups
	}
	if waits := o.Holds.Shown(); waits != nil && !o.mayDate() {
		return cmp.Or(problem, "it bears out no clock") + "; the leader, " + o.Self.Addr + ", says that " + waits.Error(), true
	}
	return problem, halted
}
