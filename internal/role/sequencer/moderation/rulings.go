package moderation

import (
	"cmp"
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// rulingsPoll is how long a store's call waits for a new ruling.
	rulingsPoll = 2 * time.Second
	// saveTurn is how long a store may take to archive a ruling before the next tries too.
	saveTurn = time.Second
)

// ListRulings answers control.ListRulings.
func (l *Leader) ListRulings(ctx context.Context, r *control.RulingsRequest) (reply *control.Rulings, err error) {
	poll, cancel := context.WithTimeout(ctx, rulingsPoll)
	defer cancel()
	// Each entry outdates the summary, so while many come it is cheaper to look now and then.
	for seen := l.State.Summary(); seen.Rulings == r.Kept && wait.Tick(poll, leading.WatchInterval); seen = l.State.Summary() {
		_ = l.Await(poll, func(s *state.Summary) bool { return s != seen }) // the next Tick tells of the end
	}
	if reply = (&control.Rulings{All: l.State.Summary().Rulings}); reply.All != r.Kept {
		reply.Page, err = l.State.RulingsAfter(r.After)
	}
	reply.Apart = l.State.Summary().RulingsBranch() != 0
	return reply, err
}

// saveRulings has every store that is up write them down, so that a restore which meets any of them needs no bucket.
// The stores are asked in turn to put them in the archive, since servers are slow to take one name from several at once.
func (l *Leader) saveRulings(ctx context.Context, summary *state.Summary) (replies []*control.SaveReply) {
	request := control.SaveRequest{Last: summary.Rulings.Last, Archived: summary.Archive != 0, Branch: summary.RulingsBranch()}
	unarchived, noteArchived := context.WithCancel(ctx)
	defer noteArchived()
	replies = make([]*control.SaveReply, len(summary.View.Nodes))
	var calls sync.WaitGroup
	for i, n := range summary.View.Nodes {
		if !n.Serves() {
			continue
		}
		turn, endTurn := context.WithTimeout(unarchived, saveTurn)
		calls.Go(func() {
			defer endTurn()
			reply, err := control.SaveRulings.Call(unarchived, l.Net, n.Addr, &request)
			if err != nil && unarchived.Err() != nil {
				reply, err = control.SaveRulings.Call(ctx, l.Net, n.Addr, &control.SaveRequest{Last: request.Last})
			}
			if err != nil {
				return
			}
			replies[i] = reply
			if reply.Archived {
				noteArchived()
			}
		})
		if request.Archived {
			<-turn.Done()
		}
	}
	calls.Wait()
	return model.Without(replies, nil)
}

// AwaitRulings answers control.AwaitRulings.
func (l *Leader) AwaitRulings(ctx context.Context, _ *control.None) (*string, error) {
	ctx, cancel := context.WithTimeout(ctx, control.SaveTime+3*saveTurn)
	defer cancel()
	summary := l.State.Summary()
	replies := l.saveRulings(ctx, summary)
	const undone = "the change is in force, but a restore would undo it "
	var all control.SaveReply
	for _, reply := range replies {
		all.Archived, all.Problem = all.Archived || reply.Archived, cmp.Or(all.Problem, reply.Problem)
	}
	switch {
	case len(replies) == 0:
		return new(undone + "until a store is up, and has written it down"), nil
	case !all.Archived && len(replies) < summary.View.SyncCopies:
		return new(undone + "without the one store that has it, until a second is up"), nil
	case !all.Archived && all.Problem != "":
		return new(undone + "if its stores were lost or stopped, until the bucket takes it: " + all.Problem), nil
	}
	return new(""), nil
}

// OfferRulings answers control.OfferRulings.
func (l *Leader) OfferRulings(ctx context.Context, rulings *[]model.Ruling) (*control.None, error) {
	return &control.None{}, ApplyRulings(ctx, l.Term, *rulings, true)
}

// ApplyRulings commits rulings that were kept elsewhere. It must not repeat late ones during a start: the new stamp would hide the rest from a leader that takes over.
func ApplyRulings(ctx context.Context, term *leading.Term, rulings []model.Ruling, repeatLate bool) (err error) {
	summary := term.State.Summary()
	rulings = model.WithRepeated(rulings)
	for i := range rulings {
		fitRestatement(&rulings[i], summary)
	}
	model.NoteReversed(rulings)
	for len(rulings) > 0 && err == nil {
		page := model.FirstRulings(rulings)
		_, err = term.Commit(ctx, &state.Command{Rulings: page, RepeatLate: repeatLate})
		rulings = rulings[len(page):]
	}
	return err
}
