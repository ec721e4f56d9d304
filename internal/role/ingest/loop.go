package ingest

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	// Each verifier has one group in hand, and enough waiting to outlast a long turn of the loop.
	// The rest stay in the core, where hosts take turns.
	groupsPerVerifier = 4
	// A call costs the leader more than the DIDs in it, so small queries go one at a time.
	maxQueries     = 8
	largeQuery     = 64
	maxNearQueries = 2
	maxLookups     = 1024
	// batchesBuffer is the room between the stages that a batch passes.
	batchesBuffer = 256
)

// loop is the one goroutine that touches the core. Whatever has piled up while
// it was busy is dealt with in one turn, so its cost per event falls with load.
type loop struct {
	*Ingest
	core *triage.Core

	queue            *queue
	checks, verified chan []*triage.Item
	actions          chan func(now time.Time) // anything rarer, to be run by the loop
	batches          chan *triage.Batch
	pieces           chan *piece // goes to the submitter, like batches
	ended            chan struct{}

	beat   time.Time // the next
	piling bool      // arrivals wait for it

	groups, queries, nearQueries, lookups, rereadings int // in flight
	helpers                                           sync.WaitGroup
	cleared                                           atomic.Uint64 // the core's, for heartbeats
	overdue                                           atomic.Bool   // likewise, for health
}

func newLoop(in *Ingest, moving, fenced, buffered int64) *loop {
	groups := groupsPerVerifier * runtime.GOMAXPROCS(0)
	return &loop{
		Ingest: in, core: triage.NewCore(time.Now(), int(buffered)),
		queue:    newQueue(moving, fenced),
		checks:   make(chan []*triage.Item, groups),
		verified: make(chan []*triage.Item, groups),
		actions:  make(chan func(time.Time), maxLookups),
		batches:  make(chan *triage.Batch, batchesBuffer),
		pieces:   make(chan *piece), ended: make(chan struct{}),
	}
}

func (l *loop) run(ctx context.Context) error {
	l.core.LimitCache(memory.Shares().Identities)
	defer close(l.ended)
	defer l.helpers.Wait()
	defer close(l.checks)
	defer l.config.Outbound.Quiet.Hold(false)
	for range runtime.GOMAXPROCS(0) {
		l.helpers.Go(l.verify)
	}
	ticker := time.NewTimer(triage.TickInterval)
	defer ticker.Stop()
	due := time.NewTimer(0)
	defer due.Stop()
	for {
		woken := false
		select {
		case <-l.queue.wake:
			woken = true
		case group := <-l.verified:
			l.takeVerified(group, time.Now())
		case apply := <-l.actions:
			apply(time.Now())
		case <-ticker.C:
			ticker.Reset(wait.UntilTick(triage.TickInterval))
			beatReply, _ := l.config.Control.LastReply()
			l.core.SetFollowed(!beatReply.Unfollowed)
			l.core.SetWatermark(beatReply.Watermark, time.Now())
			l.core.SetRedactions(beatReply.Bounds.Redactions.Made, time.Now())
			l.cleared.Store(l.core.Cleared())
			l.core.Tick(time.Now())
			l.overdue.Store(l.core.Overdue(time.Now()))
			l.core.SetNearVoter(l.config.Control.NearVoter(l.config.Self) != "")
			l.core.SetPace(l.config.Control.View().Taking(model.Ingest), beatReply.Paced)
			l.metrics.waiting.Set(float64(l.core.Waiting()))
		case <-due.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		l.takePiledUp()
		l.startChecks()
		now := time.Now()
		if beat := l.core.NextBeat(now); woken || !beat.Equal(l.beat) {
			if l.piling && !beat.Equal(l.beat) {
				l.readQuietHosts()
			}
			l.beat, now = beat, time.Now()
			l.takeArrivals(now)
		}
		l.startChecks()
		l.startQuestions(ctx, now)
		l.startRereadings(ctx, now)
		if wait, beat := l.startBatches(now), l.beat.Sub(now); wait > 0 || l.piling {
			due.Reset(time.Until(now.Add(min(cmp.Or(wait, beat), beat))))
		} else {
			due.Stop()
		}
	}
}

// takeArrivals lets the next ones pile up until the beat, if there are any.
func (l *loop) takeArrivals(now time.Time) {
	var items []*triage.Item
	items, l.piling = l.queue.take(now)
	l.config.Outbound.Quiet.Hold(l.piling)
	for it := range l.core.Fetched(items) {
		l.core.Arrive(it, now)
	}
}

func (l *loop) takePiledUp() {
	verified, actions := len(l.verified), len(l.actions)
	now := time.Now()
	for range verified {
		l.takeVerified(<-l.verified, now)
	}
	for range actions {
		(<-l.actions)(now)
	}
}

func (l *loop) takeVerified(group []*triage.Item, now time.Time) {
	l.groups--
	for it := range l.core.Fetched(group) {
		l.core.Verified(it, now)
	}
}

func (l *loop) startChecks() {
	for ; l.groups < cap(l.checks); l.groups++ {
		group := l.core.NextChecks(cap(l.checks) / groupsPerVerifier)
		if group == nil {
			return
		}
		l.checks <- group
	}
}

func (l *loop) verify() {
	for group := range l.checks {
		work.Do(work.Verify, func() { triage.Verify(group, l.config.Verifier.Events, l.config.Control.Now()) })
		l.verified <- group
	}
}

func (l *loop) startQuestions(ctx context.Context, now time.Time) {
	for ; l.queries < maxQueries && (l.queries == 0 || l.core.Unasked() >= largeQuery); l.queries++ {
		query := l.core.NextQuery(now)
		if query == nil {
			break
		}
		l.helpers.Go(func() { l.query(ctx, query) })
	}
	for ; l.nearQueries < maxNearQueries; l.nearQueries++ {
		query := l.core.NextNearQuery(now)
		if query == nil {
			break
		}
		l.helpers.Go(func() { l.queryNearby(ctx, query) })
	}
	for it := l.core.NextIncomplete(); it != nil; it = l.core.NextIncomplete() {
		l.helpers.Go(func() { l.complete(ctx, it) })
	}
	for ; l.lookups < maxLookups; l.lookups++ {
		lookup := l.core.NextLookup(now)
		if lookup == nil {
			break
		}
		l.helpers.Go(func() { l.lookUp(ctx, lookup) })
	}
}

func (l *loop) query(ctx context.Context, query *triage.Query) {
	if len(query.Disputed) > 0 {
		query.Unaudited = query.Disputed
		if reply, err := control.Call(ctx, l.config.Control, control.Dispute, &query.Disputed); err == nil { // or else the next query repeats it
			query.Unaudited, query.JustChanged = reply.Unaudited, reply.JustChanged
		}
	}
	for {
		answer, err := control.Call(ctx, l.config.Control, control.Identities, &query.DIDs)
		if err == nil {
			wait.Send(ctx, l.actions, func(now time.Time) {
				l.queries--
				l.core.Stored(query, *answer, now)
			})
			return
		}
		if !wait.Sleep(ctx, retryPause) {
			return
		}
	}
}

func (l *loop) queryNearby(ctx context.Context, query *triage.Query) {
	answer := l.config.Control.AskNearVoter(ctx, l.config.Self, &control.NearQuery{DIDs: query.DIDs, Redactions: query.Redactions, Watermark: query.Watermark})
	wait.Send(ctx, l.actions, func(now time.Time) {
		l.nearQueries--
		l.core.Stored(query, answer, now)
	})
}

func (l *loop) lookUp(ctx context.Context, lookup *triage.Lookup) {
	var id model.Identity
	outcome := "unanswered"
	answer, err := l.askLeader(ctx, lookup)
	if err == nil {
		id, outcome = *answer, "answered"
	}
	l.metrics.lookups.WithLabelValues(outcome).Inc()
	wait.Send(ctx, l.actions, func(now time.Time) {
		l.lookups--
		l.core.LookedUp(lookup, id, err, now)
	})
}

func (l *loop) askLeader(ctx context.Context, lookup *triage.Lookup) (*model.Identity, error) {
	return control.Call(ctx, l.config.Control, control.LookupFor, &control.Wanted{DID: lookup.DID, Host: lookup.Host})
}

// startBatches returns how soon another batch is due, or 0 if none is.
func (l *loop) startBatches(now time.Time) time.Duration {
	for len(l.batches) < cap(l.batches) {
		batch, wait := l.core.NextBatch(now)
		if batch == nil {
			return wait
		}
		l.batches <- batch
	}
	return 0
}
