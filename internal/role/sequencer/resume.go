package sequencer

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// rollCallTime is how long a new leader waits for the first heartbeats of voters that have just started.
	rollCallTime = time.Second
	rollCallPoll = 5 * time.Millisecond
)

// resumeSeq makes the seq jump where the operator asks, and past all that a lost
// part of the log can have used unless most voters know their disks to be current.
func (o *leadership) resumeSeq(current bool) error {
	summary := o.state.Summary()
	next := max(summary.Bounds.Head+1, o.FirstSeq)
	if !current {
		next = plan.SafeSeq(next-1, o.now())
	}
	if next == summary.Bounds.Head+1 {
		return nil
	}
	if _, err := o.commit(o.ctx, &state.Command{FirstSeq: next}); err != nil {
		return err
	}
	o.Log.Info("the seq jumps", "after", summary.Bounds.Head, "next", next, "disks_may_be_old", !current)
	return nil
}

// rollCall waits to hear the clocks of most members, and reports whether most voters have followed a leader since they started.
// One of those was then in every quorum. A voter that has just started cannot tell its disk from an older copy, however it looks.
func (o *leadership) rollCall() (disksAreCurrent bool) {
	ctx, cancel := context.WithTimeout(o.ctx, rollCallTime)
	defer cancel()
	voters, members := o.raft.Status().Voters, max(len(o.state.Summary().View.Nodes), len(o.Founders))
	for {
		contacts, _ := o.contacts.All(time.Now())
		isHeard := func(voter consensus.Member) bool { return contacts[voter.ID].Node.ID == voter.ID }
		heard := model.Count(voters, isHeard)
		sure := model.Count(voters, func(voter consensus.Member) bool { return isHeard(voter) && !contacts[voter.ID].Vitals.MayBeOld })
		disksAreCurrent = sure > len(voters)/2
		if (disksAreCurrent || heard == len(voters)) && len(contacts) > members/2 || !wait.Sleep(ctx, rollCallPoll) {
			return disksAreCurrent
		}
	}
}
