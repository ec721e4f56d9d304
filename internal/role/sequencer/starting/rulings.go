package starting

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
	"driftwood.example/driftwood/internal/role/sequencer/moderation"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/hold"
	"driftwood.example/driftwood/internal/system/wait"
)

// recoveryTime is for one node to read its archive.
const recoveryTime = 15 * time.Second

var waitForRulings = hold.Wait{
	Name:   "rulings",
	For:    "the archive cannot be read, and may have later takedowns, bans or redactions: give the stores their --archive, or see their logs for why",
	SkipIf: "none was made after this state, or they may stay undone until the archive can be read",
}

var waitForMissing = hold.Wait{
	Name: waitForRulings.Name,
	For: "some later takedowns, bans, redactions or revocations are missing between those that were found: " +
		"put the bucket's objects under _rulings/ back, or start a store that has them",
	SkipIf: "they are lost for good, and you will make them again",
}

// recoverRulings applies, before a state that has gone back serves, the later rulings that any node or the archive
// has kept. Those of a node that it need not wait for are applied once that has joined.
// A state that was apart, on a branch of its own, may also lack some that are stamped before its last.
func (l *Leader) recoverRulings(wasApart bool) error {
	summary := l.State.Summary()
	if summary.RulingsSought == summary.Setback {
		return nil
	}
	var later []model.Ruling
	var read bool // the archive
	var answers map[string]keptRulings
	after := summary.Rulings.Last
	if wasApart {
		after = model.RulingStamp{}
	}
	if _, err := l.Holds.Until(l.Ctx, func(ctx context.Context) hold.Wait {
		if l.Holds.Shown() != nil {
			wait.Sleep(ctx, archiveRetry)
		}
		archived := summary.Setback.Archived
		answers = l.askForRulings(summary, after)
		read = false
		for _, kept := range answers {
			later = append(later, kept.Rulings...)
			archived, read = archived || kept.Unread, read || kept.WithArchive
		}
		later = model.WithRepeated(later)
		if archived && !read && !summary.Setback.Skipped {
			return waitForRulings
		}
		if silent := l.silentKeepers(summary, answers); len(silent) > 0 && !read {
			return l.waitForKeepers(ctx, silent)
		}
		if read && len(summary.Rulings.Gaps(later)) > 0 {
			after = model.RulingStamp{} // their maker may have been apart
			return waitForMissing
		}
		return hold.Wait{}
	}); err != nil {
		return err
	}
	if err := l.applyLaterRulings(later); err != nil {
		return err
	}
	maps.DeleteFunc(answers, func(_ string, kept keptRulings) bool { return kept.failure != nil })
	if err := l.awaitAnswers(read, slices.Sorted(maps.Keys(answers))); err != nil {
		return err
	}
	_, err := l.Commit(l.Ctx, &state.Command{Sought: &summary.Setback})
	return err
}

func (l *Leader) applyLaterRulings(later []model.Ruling) error {
	if len(later) > 0 {
		l.Log.Info("applying the takedowns, bans and redactions that came after this state", "count", len(later))
	}
	return moderation.ApplyRulings(l.Ctx, l.Term, later, false)
}

// waitForKeepers has no skip while one of them is only slow to start.
func (l *Leader) waitForKeepers(ctx context.Context, silent model.AwaitedStores) hold.Wait {
	var addrs []string
	for _, store := range silent {
		if addrs = append(addrs, store.Addr); l.Runs(ctx, store) {
			return hold.Wait{For: "the store " + store.Addr + " is starting, and may have later takedowns, bans or redactions: wait for it, or stop it"}
		}
	}
	return hold.Wait{
		Name:   hold.LostStores,
		For:    "a store does not answer, and may have later takedowns, bans or redactions: start " + strings.Join(addrs, ", "),
		SkipIf: "each of those is lost for good, or they may stay undone until it returns",
	}
}

// silentKeepers are the stores to wait for. No other's answer stands in for one, since that may come from an old folder.
// One that an operator has just called lost is not waited for again.
func (l *Leader) silentKeepers(summary *state.Summary, answers map[string]keptRulings) (stores model.AwaitedStores) {
	all := slices.Collect(maps.Values(answers))
	for _, store := range summary.Awaited {
		moved := slices.ContainsFunc(all, func(kept keptRulings) bool { return kept.Node == store.ID && kept.failure == nil })
		silent := !moved && errors.Is(answers[store.Addr].failure, rpc.ErrUnreachable)
		if silent && !hadLeft(summary, answers, store.ID) && !slices.Contains(l.LostPeers, store.Addr) {
			stores = append(stores, store)
		}
	}
	return stores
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
func (l *Leader) askForRulings(summary *state.Summary, after model.RulingStamp) map[string]keptRulings {
	addrs := append([]string{l.Self.Addr}, l.Peers...)
	for _, n := range summary.View.Nodes {
		addrs = append(addrs, n.Addr)
	}
	for _, store := range summary.Awaited {
		addrs = append(addrs, store.Addr)
	}
	for _, c := range l.Roll().Contacts {
		addrs = append(addrs, c.Node.Addr)
	}
	slices.Sort(addrs)
	addrs = slices.Compact(addrs)
	kept := make([]keptRulings, len(addrs))
	var calls sync.WaitGroup
	for i, addr := range addrs {
		calls.Go(func() { kept[i] = l.rulingsAt(l.Ctx, addr, summary.Setback.Branch, after) })
	}
	calls.Wait()
	answers := map[string]keptRulings{}
	for i, addr := range addrs {
		answers[addr] = kept[i]
	}
	return answers
}

// rulingsAt returns those that the state lacks.
func (l *Leader) rulingsAt(ctx context.Context, addr string, branch uint64, after model.RulingStamp) (kept keptRulings) {
	for kept.WithArchive = true; ; {
		ctx, cancel := context.WithTimeoutCause(ctx, recoveryTime, rpc.ErrUnreachable)
		page, err := control.KeptRulings.Call(ctx, l.Net, addr, &control.KeptRequest{Cluster: l.Cluster, Branch: branch, After: after})
		var lacked []model.Ruling
		if err == nil {
			kept.Node, kept.Stores = page.Node, page.Stores
			lacked, err = l.State.LackedRulings(model.WithRepeated(page.Rulings))
		}
		if err != nil {
			kept.failure = cmp.Or(context.Cause(ctx), err)
		}
		cancel()
		kept.Unread, kept.Failing = kept.Unread || err == nil && page.Unread, kept.Failing || err == nil && page.Failing
		kept.WithArchive = kept.WithArchive && err == nil && page.WithArchive
		if err != nil || len(page.Rulings) == 0 {
			return kept
		}
		kept.Rulings, after = append(kept.Rulings, lacked...), page.Rulings[len(page.Rulings)-1].Stamp
	}
}

// showsUpgrade reports whether some later rulings are from a move to Version7 that has followed a state.
// Its disks are then old, though a rolling upgrade makes no jump that would show that.
func showsUpgrade(later []model.Ruling, s *state.Summary) bool {
	return slices.ContainsFunc(later, func(r model.Ruling) bool { return r.AsOf != nil && *r.AsOf >= s.Head })
}
