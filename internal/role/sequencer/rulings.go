package sequencer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/hold"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// rulingsPoll is how long a store's call waits for a new ruling.
	rulingsPoll = 2 * time.Second
	// saveTurn is how long a store may take to archive a ruling before the next tries too.
	saveTurn = time.Second
	// recoveryTime is for one node to read its archive.
	recoveryTime = 15 * time.Second
)

func (o *leadership) listRulings(ctx context.Context, r *control.RulingsRequest) (reply *control.Rulings, err error) {
	// Each entry outdates the summary, so it is cheaper to look now and then.
	for began := time.Now(); o.state.Summary().Rulings == r.Kept && time.Since(began) < rulingsPoll && wait.Tick(ctx, watchInterval); {
		continue
	}
	if reply = (&control.Rulings{All: o.state.Summary().Rulings}); reply.All != r.Kept {
		reply.Page, err = o.state.RulingsAfter(r.After)
	}
	return reply, err
}

// saveRulings has every store that is up write them down, so that a restore which meets any of them needs no bucket.
// The stores are asked in turn to put them in the archive, since servers are slow to take one name from several at once.
// Below Version8 all are asked and awaited, or a slow one could yet write an older object over another's.
func (o *leadership) saveRulings(ctx context.Context, summary *state.Summary) (replies []*control.SaveReply) {
	request := control.SaveRequest{Last: summary.Rulings.Last, Archived: summary.Archive != 0, Branch: summary.Contest.Branch}
	inTurn := summary.View.Reached(model.Version8)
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
			reply, err := control.SaveRulings.Call(unarchived, o.Net, n.Addr, &request)
			if err != nil && unarchived.Err() != nil {
				reply, err = control.SaveRulings.Call(ctx, o.Net, n.Addr, &control.SaveRequest{Last: request.Last})
			}
			if err != nil {
				return
			}
			replies[i] = reply
			if reply.Archived && inTurn {
				noteArchived()
			}
		})
		if inTurn && request.Archived {
			<-turn.Done()
		}
	}
	calls.Wait()
	return model.Without(replies, nil)
}

func (o *leadership) awaitRulings(ctx context.Context, _ *control.None) (*string, error) {
	ctx, cancel := context.WithTimeout(ctx, control.SaveTime+3*saveTurn)
	defer cancel()
	summary := o.state.Summary()
	replies := o.saveRulings(ctx, summary)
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

func (o *leadership) offerRulings(ctx context.Context, rulings *[]model.Ruling) (*control.None, error) {
	return &control.None{}, o.applyRulings(ctx, *rulings, true)
}

// applyRulings must not repeat late ones during a start: the new stamp would hide the rest from a leader that takes over.
func (o *leadership) applyRulings(ctx context.Context, rulings []model.Ruling, repeatLate bool) (err error) {
	summary := o.state.Summary()
	version8 := summary.View.Reached(model.Version8)
	rulings = model.WithRepeated(rulings)
	for i := range rulings {
		fitRestatement(&rulings[i], summary)
		if !version8 { // old disks can meet later rulings, and a voter of Version7 stops at a field that it does not know
			rulings[i].Late, rulings[i].Jumped = nil, nil
		}
	}
	model.NoteReversed(rulings)
	for len(rulings) > 0 && err == nil {
		page := model.FirstRulings(rulings)
		_, err = o.commit(ctx, &state.Command{Rulings: page, RepeatLate: repeatLate && version8})
		rulings = rulings[len(page):]
	}
	return err
}

var waitForRulings = hold.Wait{
	For:    "the archive cannot be read, and may have later takedowns, bans or redactions: give the stores their --archive, or see their logs for why",
	SkipIf: "none was made after this state, or they may stay undone until the archive can be read",
}

// recoverRulings applies, before a state that has gone back serves, the later rulings that any node or the archive
// has kept. Those of a node that it need not wait for are applied once that has joined.
func (o *leadership) recoverRulings() error {
	summary := o.state.Summary()
	if summary.RulingsSought == summary.Setback {
		return nil
	}
	var later []model.Ruling
	var read bool // the archive
	if _, err := o.Holds.Until(o.ctx, func(ctx context.Context) hold.Wait {
		if o.Holds.Shown() != nil {
			wait.Sleep(ctx, archiveRetry)
		}
		archived := summary.Setback.Archived
		answers := o.askForRulings(summary)
		read = false
		for _, kept := range answers {
			later = append(later, kept.Rulings...)
			archived, read = archived || kept.Unread, read || kept.WithArchive
		}
		later = model.WithRepeated(later)
		if archived && !read && !summary.Setback.Skipped {
			return waitForRulings
		}
		if addrs := o.silentKeepers(summary, answers); len(addrs) > 0 && !read {
			return hold.Wait{
				For:    "a store does not answer, and may have later takedowns, bans or redactions: start " + strings.Join(addrs, ", "),
				SkipIf: "each of those is lost for good, or they may stay undone until it returns",
			}
		}
		return hold.Wait{}
	}); err != nil {
		return err
	}
	if err := o.applyLaterRulings(later); err != nil {
		return err
	}
	if read {
		if err := o.awaitAnswers(); err != nil {
			return err
		}
	}
	_, err := o.commit(o.ctx, &state.Command{Sought: &summary.Setback})
	return err
}

func (o *leadership) applyLaterRulings(later []model.Ruling) error {
	if len(later) > 0 {
		o.Log.Info("applying the takedowns, bans and redactions that came after this state", "count", len(later))
	}
	return o.applyRulings(o.ctx, later, false)
}

// silentKeepers are the addresses of the stores to wait for. No other's answer stands in for one, since that may come from an old folder.
// One that an operator has just called lost is not waited for again.
func (o *leadership) silentKeepers(summary *state.Summary, answers map[string]keptRulings) (addrs []string) {
	all := slices.Collect(maps.Values(answers))
	for _, store := range summary.Awaited {
		moved := slices.ContainsFunc(all, func(kept keptRulings) bool { return kept.Node == store.ID && kept.failure == nil })
		silent := !moved && errors.Is(answers[store.Addr].failure, rpc.ErrUnreachable)
		if silent && !hadLeft(summary, answers, store.ID) && !slices.Contains(o.LostPeers, store.Addr) {
			addrs = append(addrs, store.Addr)
		}
	}
	return addrs
}

// hadLeft reports whether a node has seen the cluster without a store, and with one that came after this state.
func hadLeft(summary *state.Summary, answers map[string]keptRulings, store model.NodeID) bool {
	later := func(id model.NodeID) bool { return !summary.Awaited.Has(id) && !summary.WasRemoved(id) }
	for _, kept := range answers {
		if slices.ContainsFunc(kept.Stores, later) && !slices.Contains(kept.Stores, store) {
			return true
		}
	}
	return false
}

// keptRulings is as much as a node has answered.
type keptRulings struct {
	control.KeptReply
	failure error
}

// askForRulings asks every node that the leader knows of, and returns the answers by address.
func (o *leadership) askForRulings(summary *state.Summary) map[string]keptRulings {
	addrs := append([]string{o.Self.Addr}, o.Peers...)
	for _, n := range summary.View.Nodes {
		addrs = append(addrs, n.Addr)
	}
	for _, store := range summary.Awaited {
		addrs = append(addrs, store.Addr)
	}
	for _, c := range o.roll().Contacts {
		addrs = append(addrs, c.Node.Addr)
	}
	slices.Sort(addrs)
	addrs = slices.Compact(addrs)
	kept := make([]keptRulings, len(addrs))
	var calls sync.WaitGroup
	for i, addr := range addrs {
		calls.Go(func() { kept[i] = o.rulingsAt(addr, summary.Setback.Branch, summary.Rulings.Last) })
	}
	calls.Wait()
	answers := map[string]keptRulings{}
	for i, addr := range addrs {
		answers[addr] = kept[i]
	}
	return answers
}

func (o *leadership) rulingsAt(addr string, branch uint64, after model.RulingStamp) (kept keptRulings) {
	for kept.WithArchive = true; ; after = kept.Rulings[len(kept.Rulings)-1].Stamp {
		ctx, cancel := context.WithTimeoutCause(o.ctx, recoveryTime, rpc.ErrUnreachable)
		page, err := control.KeptRulings.Call(ctx, o.Net, addr, &control.KeptRequest{Cluster: o.Cluster, Branch: branch, After: after})
		if err != nil {
			kept.failure = cmp.Or(context.Cause(ctx), err)
		} else {
			kept.Node, kept.Stores = page.Node, page.Stores
		}
		cancel()
		kept.Unread, kept.Failing = kept.Unread || err == nil && page.Unread, kept.Failing || err == nil && page.Failing
		if kept.WithArchive = kept.WithArchive && err == nil && page.WithArchive; err != nil || len(page.Rulings) == 0 {
			return kept
		}
		kept.Rulings = append(kept.Rulings, page.Rulings...)
	}
}
