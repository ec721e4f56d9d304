package edge

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/feed"
	"driftwood.example/driftwood/internal/role/edge/pace"
)

const (
	healthInterval  = 25 * time.Millisecond
	balanceInterval = 100 * time.Millisecond
	// A feed that still moves is cut off only once it is this far behind.
	maxBehind = 30 * time.Second
	// Consumers are closed after this many failed checks in a row. Counting checks
	// lets a process that was paused hear from the leader first. A lone node waits
	// far longer, since its consumers have nowhere else to go.
	failedChecks, loneFailedChecks = 3, 400
	feedLagging                    = 250 * time.Millisecond
	// historyBurst is above the size of any one write.
	historyBurst = 10 << 20
)

// These texts are sent in close frames, which hold 123 bytes.
var (
	errStarting = errors.New("the edge is starting")
	errStopping = errors.New("the node is stopping")
	errNoLeader = errors.New("the node is cut off from the cluster's leader")
	errCutOff   = errors.New("the node cannot keep up with the head of the feed")
	errDemoted  = errors.New("the node lags behind its peers; other nodes serve the feed")
	errCrowded  = errors.New("the node has more consumers than it can keep up with; other nodes have fewer")
)

// watcher is the state of Run's goroutine.
type watcher struct {
	*Edge
	failures int
	budget   pace.Budget
	shedder  pace.Shedder
	balanced time.Time
	appended int64
}

// check updates the edge's health, and closes its consumers if that stays bad.
func (w *watcher) check(now time.Time) {
	status := w.feed.Check(now)
	beatReply, recent := w.config.Control.LastReply()
	w.history.NoteRedactions(beatReply.Bounds.Redactions)
	w.trimmed.Store(max(w.trimmed.Load(), beatReply.Bounds.Trimmed))
	self, _ := w.config.Control.View().Node(w.config.Self)
	var problem error
	switch {
	case self.Relieved.Has(model.Edge):
		problem = errDemoted
	case !recent:
		problem = errNoLeader
	case status.Stuck > w.tuning.maxStuck || status.Behind > maxBehind:
		problem = errCutOff
	}
	w.failures++
	if problem == nil {
		w.failures = 0
	}
	limit := failedChecks
	if len(w.config.Control.View().Nodes) == 1 {
		limit = loneFailedChecks
	}
	w.setHealth(problem, w.failures >= limit)
	if now.Sub(w.balanced) >= balanceInterval {
		w.balance(now, status, beatReply)
	}
}

// balance divides the edge between live consumers and laggards.
func (w *watcher) balance(now time.Time, status feed.Status, beatReply control.HeartbeatReply) {
	var all census
	var behind []*consumer
	consumers, needed := w.roster.streaming(), status.Span.Last
	w.enforceBans(consumers)
	for _, c := range consumers {
		at := time.Duration(c.logTime.Load())
		if at > 0 && status.Span.Time > 0 {
			c.timing.lags(max(0, status.Span.Time-at))
		}
		standing := all.count(&c.timing, at > 0 && (status.Span.Time-at).Abs() < notLiveAfter, now)
		if position := c.position.Load(); standing != stalled && position >= status.Span.After {
			needed = min(needed, position)
		}
		if standing == fallingBehind {
			behind = append(behind, c)
		}
	}
	// A consumer that left the ring would have to be fed by the stores, just when it is short of time.
	w.feed.Keep(needed, w.config.SpareBytes/4*3)
	w.metrics.renderings.Set(float64(w.renderings.Sweep(now, cmp.Or(needed, math.MaxInt64))))
	reading := len(consumers) - all.stalled
	w.shed(behind, w.shedder.Surplus(now, 2*len(behind) > reading, reading, beatReply.EdgeShare))
	shedding := w.shedder.Shedding(now)
	// Those who are shed may all try the same edge next. Their own takes them back, in case they know no other.
	if beatReply.Shedding && !shedding {
		w.roster.share.Store(int64(beatReply.EdgeShare))
	} else {
		w.roster.share.Store(0)
	}
	seconds, children := now.Sub(w.balanced).Seconds(), int(w.children.Load())
	load := pace.Load{
		Live:        all.inRing + children,
		Laggards:    all.laggards,
		Delay:       max(all.delay(), status.Behind),
		FeedRate:    float64(max(0, status.Span.Appended-w.appended)) / seconds,
		HistoryRate: float64(w.historyRead.Swap(0)) / seconds,
	}
	w.balanced, w.appended = now, status.Span.Appended
	allowed := w.budget.Observe(load)
	w.historyRate.SetLimit(rate.Limit(allowed))
	w.strained.Store(w.budget.Strained())
	w.offHead.Store(int64(all.stalled + all.laggards))
	w.vitals.Store(&control.Audience{Live: all.live, Late: all.late, Delay: status.Behind + all.median(), Shedding: shedding, Lagging: status.Behind > feedLagging || all.mostlyLate()})
	w.metrics.observe(all, children, status, w.history.Fit(all.laggards), allowed)
}

// shed closes up to surplus of the consumers that are falling behind. It takes the oldest first,
// since those who know no other edge come back as the newest.
func (w *watcher) shed(behind []*consumer, surplus int) {
	surplus = min(surplus, len(behind))
	if surplus == 0 {
		return
	}
	w.config.Log.Info("closing some consumers, so that they move", "consumers", surplus, "cause", errCrowded)
	slices.SortFunc(behind, func(a, b *consumer) int { return cmp.Compare(a.id, b.id) })
	for _, c := range behind[:surplus] {
		c.end(errCrowded)
	}
}

// payForHistory waits until the budget covers bytes that have been read.
func (e *Edge) payForHistory(ctx context.Context, bytes int) error {
	e.historyRead.Add(int64(bytes))
	e.metrics.historyBytes.Add(float64(bytes))
	return e.historyRate.WaitN(ctx, min(bytes, historyBurst))
}
