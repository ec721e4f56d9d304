package sequencer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/beat"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/fence"
	"driftwood.example/driftwood/internal/system/wait"
)

// gate gives the fence its clock and its feed, and holds callers until it admits them.
type gate struct {
	o    *leadership
	feed *directory.Feed

	mu      sync.Mutex
	fence   *fence.Fence
	changed chan struct{}
}

func newGate(o *leadership) *gate {
	last, _ := o.Control.LastReply()
	policy := fence.Policy{Lag: o.DirectoryLag, Flow: o.FlowInOutage, TakesOver: takesOver(last, o.Control.LastHeard(), o.now())}
	g := &gate{o: o, fence: fence.New(policy), changed: make(chan struct{})}
	g.feed = o.identities.follow(func(status directory.Status) {
		g.update(func() { g.fence.Observe(status, time.Now()) })
	})
	return g
}

// takesOver reports whether the last leader kept up with the directory until a moment ago.
func takesOver(last control.HeartbeatReply, heard, now time.Time) bool {
	return !last.Halted && (!last.Unfollowed || last.DirectoryProblem != "") && model.ClocksAgree(cmp.Or(last.Time, heard), now)
}

// read answers a question under the lock.
func read[T any](g *gate, question func(*fence.Fence) T) T {
	g.mu.Lock()
	defer g.mu.Unlock()
	return question(g.fence)
}

func (g *gate) update(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	was := g.fence.InOutage()
	change()
	if problem, halted := g.fence.Problem(); g.fence.InOutage() && !was {
		g.o.Log.Warn("the directory does not answer", "problem", problem, "feed_held", halted)
	} else if was && !g.fence.InOutage() {
		g.o.Log.Info("the directory answers again")
	}
	close(g.changed)
	g.changed = make(chan struct{})
}

// expect begins the round trip for something that arrived at a moment, and in part a span before it.
func (g *gate) expect(arrived time.Time, span time.Duration) {
	g.feed.WantFor(g.fence.Needs(arrived), arrived.Add(-span))
}

// keepAhead has a round trip made in this beat, though no batch may need it. Those that are still being stored then need none.
func (g *gate) keepAhead(now time.Time) { g.feed.Want(g.fence.Needs(now.Add(-beat.Interval / 2))) }

// pass returns when something that arrived at a moment may be proposed.
func (g *gate) pass(ctx context.Context, arrived time.Time) error {
	g.expect(arrived, 0)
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
func (g *gate) disputed(claims model.Claims, arrived time.Time) []int {
	return read(g, func(f *fence.Fence) (indexes []int) {
		for i := 0; f.Flowing() && i < len(claims); i++ {
			if claims[i].Kind != model.ClaimRefusal && f.Doubts(claims[i].DID, arrived) {
				indexes = append(indexes, i)
			}
		}
		return indexes
	})
}

func (g *gate) trust(did string) fence.Trust {
	return read(g, func(f *fence.Fence) fence.Trust { return f.Trust(did) })
}

func (g *gate) lookedUp(did string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fence.LookedUp(did)
}

func (g *gate) current() bool { return read(g, (*fence.Fence).Current) }

func (g *gate) paced() bool { return read(g, (*fence.Fence).Paced) }

func (g *gate) problem() (problem string, halted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.fence.Problem()
}

func (o *leadership) dispute(_ context.Context, dids *[]string) (*control.DisputeReply, error) {
	reply := &control.DisputeReply{Unaudited: o.identities.disputeHistory(*dids)}
	for _, did := range *dids {
		if word, err := o.state.RecentChange(did); err == nil && word != nil && !word.Genesis {
			reply.JustChanged = append(reply.JustChanged, did)
		}
	}
	g, now := o.fence, time.Now()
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

func (g *gate) run() {
	view := g.o.state.Summary().View
	for wait.Tick(g.o.ctx, fence.TickInterval) {
		now := time.Now()
		g.update(func() { g.fence.Tick(now) })
		if newer := g.o.state.Summary().View; newer.Version != view.Version {
			if !onlyGainsReaders(view, newer) { // hosts may be on their way to another node
				g.feed.Hurry()
			}
			view = newer
		}
		if lag := g.o.DirectoryLag; lag > 0 {
			g.feed.Want(now.Add(-lag / 2)) // so that batches seldom have to wait
		}
	}
}

// looksAllUp reports whether every event waits for a lookup, as where there is no change feed.
func (o *leadership) looksAllUp() bool { return o.fence.trust(nobody) == fence.LookUp }

// directoryProblem says what is wrong with the change feed or else with lookups, and whether the feed waits for that.
func (o *leadership) directoryProblem() (problem string, halted bool) {
	problem, halted = o.fence.problem()
	if lookups := o.lookupProblem.Load(); problem == "" && lookups != nil && o.Directory.LookupsFail() {
		problem, halted = *lookups, o.looksAllUp()
	}
	if waits := o.Holds.Shown(); waits != nil && !o.mayDate() {
		return cmp.Or(problem, "it bears out no clock") + "; the leader, " + o.Self.Addr + ", says that " + waits.Error(), true
	}
	return problem, halted
}
