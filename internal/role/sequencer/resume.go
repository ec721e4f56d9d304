package sequencer

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/hold"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// rollCallTime is how long a new leader waits for the first heartbeats of voters that have just started.
	rollCallTime = time.Second
	rollCallPoll = 5 * time.Millisecond
)

// awaitJump serves replays through every wait that comes before a jump, and returns what leastSeq does.
func (o *leadership) awaitJump(vouched bool) (least model.Seq, archived sighting, err error) {
	if !vouched || o.FirstSeq > o.state.Summary().Head+1 {
		defer o.serveReplays()()
		if err := o.awaitClock(o.ctx); err != nil {
			return 0, archived, err
		}
	}
	if err := o.upgrade(); err != nil {
		return 0, archived, err
	}
	return o.leastSeq(vouched)
}

// resumeSeq makes the seq jump where the operator asks, and past all that a lost
// part of the log can have used unless most voters vouch for this one.
func (o *leadership) resumeSeq(vouched bool, least model.Seq, archived sighting) error {
	summary := o.state.Summary()
	if hadArchive := archived.Seq != 0 || summary.Archive != 0; !vouched && hadArchive && summary.View.Reached(model.Version8) {
		if _, err := o.commit(o.ctx, &state.Command{Segment: &state.SegmentChange{Unvouched: true}}); err != nil {
			return err
		}
	}
	jump := plan.Resume(summary, least, vouched, o.now())
	if jump != nil {
		jump.History = drawHistory(max(jump.FirstSeq, summary.History.Seq+1))
		restored := summary.Head == summary.RestoredHead && len(summary.View.Nodes) == 0 // a backup may have no event
		passedOver := archived.Seq > summary.History.Seq ||
			summary.Head == summary.Version7Head && showsUpgrade(archived.later, summary)
		if !vouched && (restored || passedOver) {
			jump.Setback = &state.Setback{
				Seq: jump.History.Seq, After: summary.Head, Archived: archived.Seq != 0 || summary.Archive != 0, Skipped: archived.skipped,
			}
			if jump.Setback.Archived {
				jump.Setback.Branch = cmp.Or(summary.Contest.Branch, summary.History.ID)
				if summary.RulingsSought != summary.Setback { // the last start was cut short
					jump.Setback.Branch = summary.Setback.Branch
				}
				jump.Setback.Elsewhere = restored && !slices.Contains(summary.RestoredVoters, o.Self.ID)
			}
		}
		if _, err := o.commit(o.ctx, jump); err != nil {
			return err
		}
		o.Log.Info("the seq jumps", "after", summary.Bounds.Head, "next", jump.FirstSeq, "disks_may_be_old", !vouched)
	}
	o.term.Settle()
	if err := o.nameHistory(); err != nil {
		return err
	}
	if s := o.state.Summary(); s.RulingsSought == s.Setback { // the stores would offer them too, but only once it serves
		return o.applyLaterRulings(archived.later)
	}
	return o.recoverRulings()
}

// leastSeq returns the least that the next seq may be, once the time has passed that, and what the archive has shown.
func (o *leadership) leastSeq(vouched bool) (least model.Seq, archived sighting, err error) {
	if vouched {
		if limit := model.SeqAt(o.now()); o.FirstSeq > max(limit, o.state.Summary().Head+1) {
			o.Log.Error("--first-seq is ahead of the time, so the seq jumps only as far as that", "limit", limit)
			return limit, archived, nil
		}
		return o.FirstSeq, archived, nil
	}
	if archived, err = o.awaitArchive(); err != nil {
		return 0, archived, err
	}
	least = max(o.FirstSeq, archived.Seq+1, o.state.Summary().History.Seq+1)
	due := plan.Due(o.state.Summary(), least, o.now())
	_, err = o.Holds.Until(o.ctx, func(context.Context) hold.Wait {
		if !due.After(o.now()) {
			return hold.Wait{}
		}
		return hold.Wait{
			For:    "the seq is ahead of the time until " + due.UTC().Format(time.DateTime) + " UTC, and a jump must pass it: correct the clocks, or wait",
			SkipIf: "the time is right, and you will take a new backup and give up all earlier ones",
		}
	})
	return least, archived, err
}

func drawHistory(first model.Seq) *model.History {
	return &model.History{ID: 1 + rand.Uint64N(math.MaxInt64), Seq: first}
}

// nameHistory is for one that began with no jump, or before Version6.
func (o *leadership) nameHistory() (err error) {
	s := o.state.Summary()
	if s.History.ID == 0 {
		_, err = o.commit(o.ctx, &state.Command{History: drawHistory(s.Head + 1)})
	}
	return err
}

// rollCall reports whether most voters vouch for this leader's log. If not, it waits to hear most members, of which one may know the archive.
func (o *leadership) rollCall() (vouched bool) {
	began := time.Now()
	o.contacts.BeginTerm(o.state.Summary().View, began)
	members := max(len(o.state.Summary().View.Nodes), len(o.Founders))
	for {
		roll, err := o.term.Roll(o.ctx)
		if err != nil {
			return false
		}
		if roll.Decided() && (roll.Vouched() || o.roll().CountAlive() > members/2) || time.Since(began) > rollCallTime || !wait.Sleep(o.ctx, rollCallPoll) {
			return roll.Vouched()
		}
	}
}
