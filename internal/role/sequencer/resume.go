package sequencer

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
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
		heard, sure := 0, 0
		contacts, _ := o.contacts.All(time.Now())
		for _, voter := range voters {
			if c, ok := contacts[voter.ID]; ok {
				heard++
				if !c.Vitals.MayBeOld {
					sure++
				}
			}
		}
		disksAreCurrent = sure > len(voters)/2
		if (disksAreCurrent || heard == len(voters)) && len(contacts) > members/2 || !wait.Sleep(ctx, rollCallPoll) {
			return disksAreCurrent
		}
	}
}

// readCheckedOrder keeps a hole in the order from passing for a jump.
func (o *leadership) readCheckedOrder(ctx context.Context, r *control.OrderRequest) (*control.OrderReply, error) {
	reply, err := o.readOrder(ctx, r)
	if err != nil {
		return nil, err
	}
	return reply, reply.Check(r.After)
}
