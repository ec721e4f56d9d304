package edge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/feed"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	healthInterval  = 25 * time.Millisecond
	balanceInterval = 100 * time.Millisecond
	// A feed that still moves is cut off only once it is this far behind.
	maxBehind = 30 * time.Second
	// Consumers are closed after this many failed checks in a row. Counting checks
	// lets a process that was paused hear from the leader first.
	failedChecks = 3
	// While no peer is ahead they have nowhere better to go, and are left alone for up to so many.
	hopelessChecks = 400
	// A peer must stay ahead this long, since edges find a new leader at different moments.
	leadLasts   = 200 * time.Millisecond
	feedLagging = 250 * time.Millisecond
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
	failures atomic.Int64
	// outrun is set once the edge has found that its consumers would do better elsewhere.
	outrun   atomic.Bool
	shedder  pace.Shedder
	balanced time.Time
}

// consult asks other edges how they fare, for as long as this one is unhealthy.
func (w *watcher) consult(ctx context.Context) {
	for excused := time.Now(); wait.Sleep(ctx, healthInterval); {
		if w.failures.Load() == 0 || w.noPeerIsAhead(ctx) {
			excused = time.Now()
		}
		w.outrun.Store(time.Since(excused) > leadLasts)
	}
}

// check updates the edge's health, and closes its consumers if that stays bad.
func (w *watcher) check(now time.Time) {
	status := w.feed.Check(now)
	beatReply, recent := w.config.Control.LastReply()
	w.cache.NoteRedactions(beatReply.Bounds.Redactions)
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
	var failures int64
	if problem != nil {
		failures = w.failures.Load() + 1
	}
	w.failures.Store(failures)
	w.setHealth(problem, failures >= hopelessChecks || failures >= failedChecks && (w.outrun.Load() || errors.Is(problem, errDemoted)))
	if now.Sub(w.balanced) >= balanceInterval {
		w.balance(now, status, beatReply)
	}
}

// balance takes the census of the consumers, and acts on it.
func (w *watcher) balance(now time.Time, status feed.Status, beatReply control.HeartbeatReply) {
	var all census
	var behind []*consumer
	sparse := 0
	consumers := w.roster.streaming()
	w.enforceBans(consumers)
	for _, c := range consumers {
		sparse += min(c.options.Load().DIDs(), 1)
		at := time.Duration(c.logTime.Load())
		if at > 0 && status.Time > 0 {
			c.timing.lags(max(0, status.Time-at))
		}
		if all.count(&c.timing, at > 0 && (status.Time-at).Abs() < notLiveAfter, now) {
			behind = append(behind, c)
		}
	}
	reading := len(consumers) - all.stalled
	if shed, before := w.shedder.Observe(now, 2*len(behind) > reading, reading, beatReply.EdgeShare); shed {
		w.shed(behind, before)
	}
	w.balanced = now
	w.offHead.Store(int64(all.stalled + all.laggards + sparse))
	w.vitals.Store(&control.Audience{
		Live: all.live, Late: all.late, Delay: status.Behind + all.delay(), Lagging: status.Behind > feedLagging || all.mostlyLate(),
	})
	memory, files := w.cache.Tend(now, all.laggards, w.trimmed.Load())
	w.metrics.observe(all, int(w.children.Load()), status, memory, files)
}

// shed closes the oldest of the consumers that are falling behind, if it connected before a time.
func (w *watcher) shed(behind []*consumer, before time.Time) {
	if c := slices.MinFunc(behind, func(a, b *consumer) int { return cmp.Compare(a.id, b.id) }); c.since.Before(before) {
		w.config.Log.Info("closing a consumer, so that it moves", "address", c.address, "cause", errCrowded)
		c.started.Store(false) // it counts no more, though its last write may take a while
		c.end(errCrowded)
	}
}
