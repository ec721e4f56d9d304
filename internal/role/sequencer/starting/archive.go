package starting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/hold"
	"driftwood.example/driftwood/internal/system/wait"
)

// A relay that was lost, or a copy of one, may share nothing with its successor but the archive.

const archiveTimeout, archiveRetry = 5 * time.Second, 500 * time.Millisecond

var (
	waitForArchive = hold.Wait{
		Name:   "bucket",
		For:    "the archive cannot be read, and may show that this state is out of date: see the log for why",
		SkipIf: "the relay has not run since on another copy of this state, and any takedowns, bans or redactions that this state lacks may stay undone until the archive can be read",
	}
	waitForOperator = hold.Wait{
		Name: "later-history",
		For: "the archive names a later history, so a copy or a backup of this state has run since: if that was a rehearsal, skip this wait, and then run " +
			"driftwood cluster adopt-archive --yes; if it is now the live relay, stop this node for good",
		SkipIf: "this is the one to go on, the other is stopped for good, and its takedowns, bans and redactions may apply here",
	}
)

// sighting is the archive's newest history, if it was read.
type sighting struct {
	model.History
	skipped bool           // an operator would not wait for it
	later   []model.Ruling // than those of a state of that history
}

// awaitArchive returns the newest history in the archive, once that can be read and is not later than this state's.
// A state that was restored, and so has no members, follows any.
func (l *Leader) awaitArchive() (newest sighting, err error) {
	s := l.State.Summary()
	own := ownHistory(s)
	complaints := rate.Sometimes{Interval: time.Minute}
	newest.skipped, err = l.Holds.Until(l.Ctx, func(ctx context.Context) hold.Wait {
		if l.Holds.Shown() != nil {
			wait.Sleep(ctx, archiveRetry)
		}
		found, err := l.newestArchived(ctx)
		if err != nil && l.mayHaveArchive(s) {
			complaints.Do(func() { l.Log.Warn("cannot read the archive's newest history", "problem", err) })
			return waitForArchive
		}
		switch newest.History = found; {
		case len(s.View.Nodes) == 0:
		case newest.After(own):
			return waitForOperator
		case newest.Seq != 0: // an old disk of the archive's own history looks like a restart
			kept := l.archivedRulings(l.Ctx, s)
			newest.later = kept.Rulings
			if kept.Failing {
				return waitForArchive
			} else if kept.WithArchive && len(s.Rulings.Gaps(model.WithRepeated(kept.Rulings))) > 0 {
				return waitForMissing
			}
		}
		return hold.Wait{}
	})
	newest.skipped = newest.skipped && newest.ID == 0 // to pass over a later history is not to do without its rulings
	return newest, err
}

func ownHistory(s *state.Summary) model.History {
	return cmp.Or(s.History, model.History{Seq: s.Head + 1})
}

// mayHaveArchive is false if none has been used, and there may be none.
func (l *Leader) mayHaveArchive(s *state.Summary) bool {
	restored := len(s.View.Nodes) == 0
	return s.Archive != 0 || restored && l.NewestHistory != nil
}

// newestArchived asks the stores and edges that are heard, if this node cannot tell.
func (l *Leader) newestArchived(ctx context.Context) (newest model.History, failed error) {
	failed = errors.New("no store or edge has told it")
	if l.NewestHistory != nil {
		ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
		defer cancel()
		if newest, failed = l.NewestHistory(ctx); failed == nil {
			return newest, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	roll := l.Roll()
	for id, c := range roll.Contacts {
		if id != l.Self.ID && c.Node.Roles.ReadsWindow() && roll.Alive(id) {
			told, err := control.NewestHistory.Call(ctx, l.Net, c.Node.Addr, &control.None{})
			if err != nil {
				failed = errors.Join(failed, fmt.Errorf("%s: %w", c.Node.Addr, err))
			} else if l.NewestHistory == nil || told.Seq != 0 { // it may have been started without this node's --archive
				return *told, nil
			}
		}
	}
	return model.History{}, failed
}

// archivedRulings has those that came after a state, as far as they could be read. An old disk can lack some, though its history is the newest.
func (l *Leader) archivedRulings(ctx context.Context, s *state.Summary) (partial control.KeptReply) {
	if s.Archive == 0 {
		return partial
	}
	for _, addr := range l.windowReaders() {
		kept := l.rulingsAt(ctx, addr, s.LaterBranch(), s.Rulings.Last)
		if kept.WithArchive {
			return kept.KeptReply
		} else if kept.Unread && !partial.Failing {
			partial = kept.KeptReply
		}
	}
	return partial
}

// windowReaders are the addresses of this node, and of the stores and edges that it hears.
func (l *Leader) windowReaders() []string {
	roll, addrs := l.Roll(), []string{l.Self.Addr}
	for id, c := range roll.Contacts {
		if id != l.Self.ID && c.Node.Roles.ReadsWindow() && roll.Alive(id) {
			addrs = append(addrs, c.Node.Addr)
		}
	}
	return addrs
}
