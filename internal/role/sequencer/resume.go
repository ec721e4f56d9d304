package sequencer

import (
	"math"
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// rollCallTime is how long a new leader waits for the first heartbeats of voters that have just started.
	rollCallTime = time.Second
	// wordTime is for a rolling upgrade. A leader that hands over and stops gives no word then, so the slowest voter's is needed.
	wordTime     = 10 * time.Second
	rollCallPoll = 5 * time.Millisecond
)

// resumeSeq makes the seq jump where the operator asks, and past all that a lost
// part of the log can have used unless most voters vouch for this one.
func (o *leadership) resumeSeq(vouched bool) error {
	summary := o.state.Summary()
	if jump := plan.Resume(summary, o.leastSeq(vouched), vouched, o.now()); jump != nil {
		jump.History = drawHistory(summary.View, jump.FirstSeq)
		if _, err := o.commit(o.ctx, jump); err != nil {
			return err
		}
		o.Log.Info("the seq jumps", "after", summary.Bounds.Head, "next", jump.FirstSeq, "disks_may_be_old", !vouched)
	}
	o.term.Settle()
	return o.nameHistory()
}

// drawHistory is nil before Version6.
func drawHistory(view *model.View, first model.Seq) *model.History {
	if !view.Reached(model.Version6) {
		return nil
	}
	return &model.History{ID: 1 + rand.Uint64N(math.MaxInt64), Seq: first}
}

// nameHistory is for one that began with no jump, or before Version6.
func (o *leadership) nameHistory() (err error) {
	s := o.state.Summary()
	if history := drawHistory(s.View, s.Head+1); history != nil && s.History.ID == 0 {
		_, err = o.commit(o.ctx, &state.Command{History: history})
	}
	return err
}

// leastSeq leaves out LaterHistory if the log is whole, since it is then a part of that, or a copy's.
func (o *leadership) leastSeq(vouched bool) model.Seq {
	if vouched {
		return o.FirstSeq
	}
	return max(o.FirstSeq, o.LaterHistory+1)
}

// rollCall reports whether most voters vouch for this leader's log. If not, it waits to hear the clocks of most members, for the jump.
func (o *leadership) rollCall() (vouched bool) {
	began := time.Now()
	o.contacts.BeginTerm(o.state.Summary().View, began)
	members := max(len(o.state.Summary().View.Nodes), len(o.Founders))
	for {
		roll, err := o.term.Roll(o.ctx)
		if err != nil {
			return false
		}
		contacts, _ := o.contacts.All(time.Now())
		patience := rollCallTime
		if view := o.state.Summary().View; !view.Reached(model.Version5) {
			if o.takeWord(roll, began); !roll.Decided() && plan.WordMayCome(view, contacts, roll.Vouches, roll.Voters) {
				patience = wordTime
			}
		}
		if roll.Decided() && (roll.Vouched() || plan.CountAlive(contacts) > members/2) || time.Since(began) > patience || !wait.Sleep(o.ctx, rollCallPoll) {
			return roll.Vouched()
		}
	}
}

// takeWord lets a heartbeat of this term stand for a voter's testimony, since a node of Version4 neither gives one nor makes others sure.
func (o *leadership) takeWord(roll core.Roll, began time.Time) {
	for id, vouches := range roll.Vouches {
		if vitals, heard := o.contacts.VitalsSince(id, began); heard {
			roll.Vouches[id] = vouches || !vitals.MayBeOld
		} else if !vouches {
			delete(roll.Vouches, id)
		}
	}
}
