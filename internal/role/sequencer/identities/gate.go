package identities

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/beat"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/fence"
	"driftwood.example/driftwood/internal/system/wait"
)

const restAfter = 10 * time.Second

// Gate gives the fence its clock and its feed, and holds callers until it admits them.
type Gate struct {
	ids  *Leader
	feed *directory.Feed
	calm atomic.Bool

	mu      sync.Mutex
	fence   *fence.Fence
	changed chan struct{}
	// expected is when something last came to pass the fence.
	expected time.Time
}

func newGate(ids *Leader) *Gate {
	last, _ := ids.Control.LastReply()
	policy := fence.Policy{Lag: ids.DirectoryLag, Flow: ids.FlowInOutage, TakesOver: takesOver(last, ids.Control.LastHeard(), ids.Now())}
	g := &Gate{ids: ids, fence: fence.New(policy), changed: make(chan struct{})}
	g.feed = ids.follow(func(status directory.Status) {
		g.update(func() { g.fence.Observe(status, time.Now()) })
	})
	g.feed.WakeFor(ids.isRelayed)
	return g
}

// isRelayed reports an account that consumers have heard of.
func (ids *Leader) isRelayed(did string) (relayed bool) {
	_ = ids.Serve(ids.Ctx, func(context.Context) error { // it fails as the term ends
		accounts, err := ids.State.Accounts([]string{did})
		relayed = err == nil && (accounts[0].Head.Rev != 0 || accounts[0].StatusSeq != 0)
		return err
	})
	return relayed
}

// takesOver reports whether the last leader kept up with the directory until a moment ago.
func takesOver(last control.HeartbeatReply, heard, now time.Time) bool {
	return !last.Halted && (!last.Unfollowed || last.DirectoryProblem != "") && model.ClocksAgree(cmp.Or(last.Time, heard), now)
}

// read answers a question under the lock.
func read[T any](g *Gate, question func(*fence.Fence) T) T {
	g.mu.Lock()
	defer g.mu.Unlock()
	return question(g.fence)
}

func (g *Gate) update(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	was := g.fence.InOutage()
	change()
	if problem, halted := g.fence.Problem(); g.fence.InOutage() && !was {
		g.ids.Log.Warn("the directory does not answer", "problem", problem, "feed_held", halted)
	} else if was && !g.fence.InOutage() {
		g.ids.Log.Info("the directory answers again")
	}
	close(g.changed)
	g.changed = make(chan struct{})
}

// Expect begins the round trip for something that arrived at a moment, and in part a span before it.
func (g *Gate) Expect(arrived time.Time, span time.Duration) {
	g.mu.Lock()
	g.expected = time.Now()
	g.mu.Unlock()
	g.feed.WantFor(g.fence.Needs(arrived), arrived.Add(-span))
}

// KeepAhead has a round trip made in this beat, though no batch may need it. Those that are still being stored then need none.
func (g *Gate) KeepAhead(now time.Time) { g.feed.Want(g.fence.Needs(now.Add(-beat.Interval / 2))) }

// Pass returns when something that arrived at a moment may be proposed.
func (g *Gate) Pass(ctx context.Context, arrived time.Time) error {
	g.Expect(arrived, 0)
	for {
		g.mu.Lock()
		admitted, changed := g.fence.Admits(arrived), g.changed
		g.mu.Unlock()
		if admitted {
			return nil
		}
		if _, err := wait.Receive(ctx, changed); err != nil {
			return err
		}
	}
}

// disputed lists the claims of an admitted batch that nothing vouches for.
func (g *Gate) disputed(claims model.Claims, arrived time.Time) []int {
	return read(g, func(f *fence.Fence) (indexes []int) {
		for i := 0; f.Flowing() && i < len(claims); i++ {
			if claims[i].Kind != model.ClaimRefusal && f.Disputes(claims[i].DID, arrived) {
				indexes = append(indexes, i)
			}
		}
		return indexes
	})
}

func (g *Gate) trust(did string) fence.Trust {
	return read(g, func(f *fence.Fence) fence.Trust { return f.Trust(did) })
}

func (g *Gate) lookedUp(did string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fence.LookedUp(did)
}

// rests reports that nothing has come for so long that paced polls ahead of it would be wasted.
func (g *Gate) rests(now time.Time) bool {
	return read(g, func(f *fence.Fence) bool { return f.Paced() && now.Sub(g.expected) > restAfter })
}

// Polled reports that every batch waits for a poll, and that those are as far apart as the public directory demands.
func (g *Gate) Polled() bool { return read(g, (*fence.Fence).Polled) && g.ids.Directory.PollsRarely() }

// SetBeat has polls begin just after a beat, so that no event waits for its batch and then for a whole poll.
func (g *Gate) SetBeat(first time.Time, interval time.Duration) {
	g.calm.Store(interval == beat.Calm)
	g.feed.SetBeat(first, interval)
}

// shareSync has the answers of lookups go into the log together while the beat is calm.
func (g *Gate) shareSync() {
	if g.calm.Load() {
		wait.Tick(g.ids.Ctx, fence.TickInterval)
	}
}

// Warning says why events wait longer for their polls than they should, or is empty.
func (g *Gate) Warning() string {
	if read(g, (*fence.Fence).Wary) {
		return "the directory has cut a page short within the last hour, so an old host may have been relayed for some seconds, and events wait longer"
	}
	return ""
}

// Current reports whether stored identities keep up with the directory.
func (g *Gate) Current() bool { return read(g, (*fence.Fence).Current) }

// Paced reports whether the directory limits the round trips.
func (g *Gate) Paced() bool { return read(g, (*fence.Fence).Paced) }

// Problem says what is wrong with the change feed, and whether batches wait for that.
func (g *Gate) Problem() (problem string, halted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.fence.Problem()
}

// Dispute answers control.Dispute.
func (ids *Leader) Dispute(_ context.Context, dids *[]string) (*control.DisputeReply, error) {
	reply := &control.DisputeReply{Unaudited: ids.requestAuditLogs(*dids)}
	for _, did := range *dids {
		if word, err := ids.State.RecentChange(did); err == nil && word != nil && !word.Genesis {
			reply.JustChanged = append(reply.JustChanged, did)
		}
	}
	g, now := ids.Gate, time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, did := range *dids {
		g.fence.Dispute(did, now)
	}
	return reply, nil
}

func onlyGainsReaders(old, newer *model.View) bool {
	return newer.Taking(model.Ingest) > old.Taking(model.Ingest) && !slices.ContainsFunc(old.Nodes, func(was model.Node) bool {
		now, _ := newer.Node(was.ID)
		return was.Takes(model.Ingest) && !now.Takes(model.Ingest)
	})
}

// tickInterval is longer on a lone node, unless its ticks ask for polls.
func (g *Gate) tickInterval(view *model.View) time.Duration {
	if g.ids.DirectoryLag == 0 || g.rests(time.Now()) {
		return view.Vigil(fence.TickInterval)
	}
	return fence.TickInterval
}

// Run keeps the fence's time until the term ends.
func (g *Gate) Run() {
	view := g.ids.State.Summary().View
	for wait.Tick(g.ids.Ctx, g.tickInterval(view)) {
		now := time.Now()
		g.update(func() { g.fence.Tick(now) })
		if newer := g.ids.State.Summary().View; newer.Version != view.Version {
			if !onlyGainsReaders(view, newer) { // hosts may be on their way to another node
				g.feed.Hurry()
			}
			view = newer
		}
		if lag := g.ids.DirectoryLag; lag > 0 && !g.rests(now) {
			g.feed.Want(now.Add(-lag / 2)) // so that batches seldom have to wait
		}
	}
}

// looksAllUp reports whether every event waits for a lookup, as where there is no change feed.
func (ids *Leader) looksAllUp() bool { return ids.Gate.trust(nobody) == fence.LookUp }

// DirectoryProblem says what is wrong with the change feed or else with lookups, and whether the feed waits for that.
func (ids *Leader) DirectoryProblem() (problem string, halted bool) {
	problem, halted = ids.Gate.Problem()
	if lookups := ids.lookupProblem.Load(); problem == "" && lookups != nil && ids.Directory.LookupsFail() {
		problem, halted = *lookups, ids.looksAllUp()
	}
	if waits := ids.Holds.Shown(); waits != nil && !ids.MayDate() {
		return cmp.Or(problem, "it bears out no clock") + "; the leader, " + ids.Self.Addr + ", says that " + waits.Error(), true
	}
	return problem, halted
}
