package sequencer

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
		For:    "the archive cannot be read, and may show that this state is out of date: see the log for why",
		SkipIf: "the relay has not run since on another copy of this state, and any takedowns, bans or redactions that this state lacks may stay undone until the archive can be read",
	}
	waitForOperator = hold.Wait{
		For:    "the archive names a later history, so the relay has run since on a copy or a backup of this state: stop this node, and delete its sequencer/",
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
func (o *leadership) awaitArchive() (newest sighting, err error) {
	s := o.state.Summary()
	own := ownHistory(s)
	complaints := rate.Sometimes{Interval: time.Minute}
	newest.skipped, err = o.Holds.Until(o.ctx, func(ctx context.Context) hold.Wait {
		if o.Holds.Shown() != nil {
			wait.Sleep(ctx, archiveRetry)
		}
		found, err := o.newestArchived(ctx)
		if err != nil && o.mayHaveArchive(s) {
			complaints.Do(func() { o.Log.Warn("cannot read the archive's newest history", "problem", err) })
			return waitForArchive
		}
		switch newest.History = found; {
		case len(s.View.Nodes) == 0:
		case newest.After(own):
			return waitForOperator
		case newest.Seq != 0: // an old disk of the archive's own history looks like a restart
			kept := o.archivedRulings(s)
			if newest.later = kept.Rulings; kept.Failing {
				return waitForArchive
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
func (o *leadership) mayHaveArchive(s *state.Summary) bool {
	restored := len(s.View.Nodes) == 0
	return s.Archive != 0 || restored && o.NewestHistory != nil
}

// newestArchived asks the stores and edges that are heard, if this node cannot tell.
func (o *leadership) newestArchived(ctx context.Context) (newest model.History, failed error) {
	failed = errors.New("no store or edge has told it")
	if o.NewestHistory != nil {
		ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
		defer cancel()
		if newest, failed = o.NewestHistory(ctx); failed == nil {
			return newest, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	roll := o.roll()
	for id, c := range roll.Contacts {
		if id != o.Self.ID && c.Node.Roles.ReadsWindow() && roll.Alive(id) {
			told, err := control.NewestHistory.Call(ctx, o.Net, c.Node.Addr, &control.None{})
			if err != nil {
				failed = errors.Join(failed, fmt.Errorf("%s: %w", c.Node.Addr, err))
			} else if o.NewestHistory == nil || told.Seq != 0 { // it may have been started without this node's --archive
				return *told, nil
			}
		}
	}
	return model.History{}, failed
}

// archivedRulings has those that came after a state, as far as they could be read. An old disk can lack some, though its history is the newest.
func (o *leadership) archivedRulings(s *state.Summary) (partial control.KeptReply) {
	if s.Archive == 0 {
		return partial
	}
	for _, addr := range o.windowReaders() {
		kept := o.rulingsAt(addr, s.Contest.Branch, s.Rulings.Last)
		if kept.WithArchive {
			return kept.KeptReply
		} else if kept.Unread && !partial.Failing {
			partial = kept.KeptReply
		}
	}
	return partial
}

// windowReaders are the addresses of this node, and of the stores and edges that it hears.
func (o *leadership) windowReaders() []string {
	roll, addrs := o.roll(), []string{o.Self.Addr}
	for id, c := range roll.Contacts {
		if id != o.Self.ID && c.Node.Roles.ReadsWindow() && roll.Alive(id) {
			addrs = append(addrs, c.Node.Addr)
		}
	}
	return addrs
}
