// Package starting is what an elected voter does before it leads. It finds out whether its state may be old, makes the
// seq jump past all that can have been used, and applies the rulings that came after that state. Each wait shows on Holds.
package starting

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// Config is what the job needs beside the term.
type Config struct {
	// These seven are as in sequencer.Config.
	Cluster          uint64
	Peers, LostPeers []string
	Founders         []model.Node
	FirstSeq         model.Seq
	NewestHistory    func(context.Context) (model.History, error)
	RoughTime        func() time.Time
	// Upgrade raises the cluster's version as far as it can.
	Upgrade func() error
	// ServeReplays serves what is stored, and changes nothing, until ctx ends.
	ServeReplays func(ctx context.Context)
	// Asking is set while the start waits for an operator's answer, so that ListQuestions and AnswerQuestion can be called.
	Asking *atomic.Pointer[Leader]
}

// Leader does the job for one term. It is safe for concurrent use.
type Leader struct {
	*leading.Term
	Config
	question atomic.Pointer[string] // about another branch's rulings
	// RollCall sets paused if only memos vouch for the start, and archiveUnread if that goes on without a look at the archive.
	paused        bool
	archiveUnread atomic.Bool
}

// Resume records what must precede the first batch. It takes the outcome of RollCall.
func (l *Leader) Resume(vouched bool) error {
	least, archived, err := l.awaitJump(vouched)
	if err != nil {
		return err
	}
	if err := l.resumeSeq(vouched, least, archived); err != nil {
		return err
	}
	if len(l.State.Summary().View.Nodes) > 0 {
		return nil
	}
	_, err = l.Commit(l.Ctx, &state.Command{SetNodes: append([]model.Node{l.Self}, l.Founders...)})
	return err
}

// serveReplays begins after a second, unless the state may lack later redactions.
func (l *Leader) serveReplays() (stop func()) {
	ctx, end := context.WithCancel(l.Ctx)
	var serving sync.WaitGroup
	serving.Go(func() {
		if l.awaitCurrent(ctx) {
			l.ServeReplays(ctx)
		}
	})
	return func() { end(); serving.Wait() }
}

// awaitCurrent is false for a restored state, and for one whose archive has a later history or later rulings.
func (l *Leader) awaitCurrent(ctx context.Context) bool {
	s := l.State.Summary()
	for len(s.View.Nodes) > 0 && wait.Sleep(ctx, time.Second) {
		if !l.State.Summary().View.Reached(model.OldestServed) {
			continue
		}
		if newest, err := l.newestArchived(ctx); err != nil && l.mayHaveArchive(s) {
			continue
		} else if later := l.archivedRulings(ctx, s); !later.Unread {
			return !newest.After(ownHistory(s)) && len(later.Rulings) == 0
		}
	}
	return false
}
