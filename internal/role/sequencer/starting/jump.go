package starting

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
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
func (l *Leader) awaitJump(vouched bool) (least model.Seq, archived sighting, err error) {
	if !vouched || l.FirstSeq > l.State.Summary().Head+1 {
		defer l.serveReplays()()
		if err := l.AwaitClock(l.Ctx); err != nil {
			return 0, archived, err
		}
	}
	if err := l.Upgrade(); err != nil {
		return 0, archived, err
	}
	return l.leastSeq(vouched)
}

// resumeSeq makes the seq jump where the operator asks, and past all that a lost
// part of the log can have used unless most voters vouch for this one.
func (l *Leader) resumeSeq(vouched bool, least model.Seq, archived sighting) error {
	summary := l.State.Summary()
	if hadArchive := archived.Seq != 0 || summary.Archive != 0; !vouched && hadArchive {
		if _, err := l.Commit(l.Ctx, &state.Command{Segment: &state.SegmentChange{Unvouched: true}}); err != nil {
			return err
		}
	}
	jump := plan.Resume(summary, least, vouched, l.Now())
	if jump != nil {
		jump.History = DrawHistory(max(jump.FirstSeq, summary.History.Seq+1))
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
				jump.Setback.Elsewhere = restored && !slices.Contains(summary.RestoredVoters, l.Self.ID)
			}
		}
		if _, err := l.Commit(l.Ctx, jump); err != nil {
			return err
		}
		l.Log.Info("the seq jumps", "after", summary.Bounds.Head, "next", jump.FirstSeq, "disks_may_be_old", !vouched)
		l.paused = false
	}
	if !l.ArchiveUnread() { // or else a later leader would not look either
		if err := l.settle(); err != nil {
			return err
		}
	}
	if err := l.NameHistory(); err != nil {
		return err
	}
	if s := l.State.Summary(); s.RulingsSought == s.Setback { // the stores would offer them too, but only once it serves
		return l.applyLaterRulings(archived.later)
	}
	return l.recoverRulings(summary.RulingsBranch() != 0)
}

// leastSeq returns the least that the next seq may be, once the time has passed that, and what the archive has shown.
func (l *Leader) leastSeq(vouched bool) (least model.Seq, archived sighting, err error) {
	if vouched {
		if limit := model.SeqAt(l.Now()); l.FirstSeq > max(limit, l.State.Summary().Head+1) {
			l.Log.Error("--first-seq is ahead of the time, so the seq jumps only as far as that", "limit", limit)
			return limit, archived, nil
		}
		return l.FirstSeq, archived, nil
	}
	if archived, err = l.awaitArchive(); err != nil {
		return 0, archived, err
	}
	least = max(l.FirstSeq, archived.Seq+1, l.State.Summary().History.Seq+1)
	due := plan.Due(l.State.Summary(), least, l.Now())
	_, err = l.Holds.Until(l.Ctx, func(context.Context) hold.Wait {
		if !due.After(l.Now()) {
			return hold.Wait{}
		}
		return hold.Wait{
			Name:   "seq-ahead",
			For:    "the seq is ahead of the time until " + due.UTC().Format(time.DateTime) + " UTC, and a jump must pass it: correct the clocks, or wait",
			SkipIf: "the time is right, and you will take a new backup and give up all earlier ones",
		}
	})
	return least, archived, err
}

// AdmitCursors answers control.AdmitCursors.
func (l *Leader) AdmitCursors(ctx context.Context) error {
	s := l.State.Summary()
	if len(s.Jumps) == 0 {
		return fmt.Errorf("%w: the seq has never jumped, so no cursor is refused for that", control.ErrUnsafe)
	}
	_, err := l.Commit(ctx, &state.Command{AdmitCursors: s.Jumps[len(s.Jumps)-1].Next})
	return err
}

// DrawHistory names a history that begins at a seq.
func DrawHistory(first model.Seq) *model.History {
	return &model.History{ID: 1 + rand.Uint64N(math.MaxInt64), Seq: first}
}

// NameHistory is for one that began with no jump, or before Version6.
func (l *Leader) NameHistory() (err error) {
	s := l.State.Summary()
	if s.History.ID == 0 {
		_, err = l.Commit(l.Ctx, &state.Command{History: DrawHistory(s.Head + 1)})
	}
	return err
}

// RollCall reports whether most voters vouch for this leader's log. Unless they
// have run all along, it first waits to hear most members, of which one may know the archive.
func (l *Leader) RollCall() (vouched bool) {
	began := time.Now()
	l.Contacts.BeginTerm(l.State.Summary().View, began)
	members := max(len(l.State.Summary().View.Nodes), len(l.Founders))
	for {
		roll, err := l.Raft.Roll(l.Ctx)
		if err != nil {
			return false
		}
		if roll.Decided() && (roll.Unbroken() || l.Roll().CountAlive() > members/2) || time.Since(began) > rollCallTime || !wait.Sleep(l.Ctx, rollCallPoll) {
			l.paused = roll.Vouched() && !roll.Unbroken() && l.wasPaused()
			return roll.Unbroken() || l.paused
		}
	}
}
