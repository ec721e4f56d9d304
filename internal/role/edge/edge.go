// Package edge serves the feed to consumers. It keeps nothing that must last.
//
// Events flow one way: assemble builds blocks, feed brings the newest, render puts them in the forms
// that consumers take, share divides that among edges, cache holds those, in memory and in the files of kept, match wakes those who want them,
// and stream sends them. Consumers come in through admit. This package joins the parts, and judges the edge's health and load.
package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/role/edge/admit"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/cache"
	"driftwood.example/driftwood/internal/role/edge/feed"
	"driftwood.example/driftwood/internal/role/edge/kept"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/role/edge/share"
	"driftwood.example/driftwood/internal/role/edge/stream"
	"driftwood.example/driftwood/internal/role/edge/tree"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	defaultCacheBytes = 384 << 20
	// Renderings take at most so many bytes a second of a disk, and less of one that must also sync events.
	diskRate, sharedDiskRate = 400 << 20, 48 << 20
)

// Config describes an edge. Self, Net, Control and Gate are required.
type Config struct {
	Self    model.NodeID
	Net     *rpc.Network
	Control *control.Client
	Gate    *access.Gate
	Archive *archive.Archive // nil if there is none
	Origin  Origin           // nil but on a follower
	Log     *slog.Logger
	Metrics prometheus.Registerer

	// CacheBytes is the memory for events, 384 MiB by default.
	CacheBytes int64
	// Dir is where renderings are kept, within DiskBytes and a share of the room there.
	Dir       string
	DiskBytes int64
	// SharesDisk says that a store or a sequencer writes to that disk too.
	SharesDisk bool
	// ContinueExpired gives an expired cursor a notice and the oldest event, in place of an error.
	ContinueExpired bool
	// AlwaysDeflate compresses for every client that offers it, and not only for those whose link needs it.
	AlwaysDeflate bool
}

// Origin is what a follower has in place of the stores and the archive.
type Origin interface {
	cache.Origin
	// Halt says why no new event comes, or "".
	Halt() string
	// CutOff reports that the live feed does not reach the follower.
	CutOff() bool
}

// tuning holds the values that tests cannot wait for or fill.
type tuning struct {
	fs vfs.FS
	stream.Tuning
	linger         time.Duration
	sourcePatience time.Duration
	// maxStuck is how long the feed may not move towards the head. It outlasts an
	// election, or a change of parent.
	maxStuck time.Duration
	// haltNotice is how long the feed is halted before consumers are told.
	haltNotice time.Duration
}

var defaultTuning = tuning{
	fs: vfs.Default,
	Tuning: stream.Tuning{
		Patience: pace.Patience{Stall: 30 * time.Second, Slip: 10 * time.Minute}, Quiet: 10 * time.Second, Ping: 20 * time.Second, RepeatDelay: time.Second,
		CoreWaits: func() time.Duration { return work.Waited(work.Send) },
	},
	sourcePatience: tree.Patience,
	linger:         5 * time.Second,
	haltNotice:     2 * time.Second,
	maxStuck:       1200 * time.Millisecond,
}

// Edge is safe for concurrent use.
type Edge struct {
	config     Config
	tuning     tuning
	metrics    *metrics
	feed       *feed.Feed
	files      *kept.Files
	cache      *cache.Cache
	streams    *stream.Hub
	confirmer  admit.Confirmer
	children   atomic.Int64
	catchingUp atomic.Bool
	// It is ready once it is warm, or has found that it may not wait for that.
	warm, ready atomic.Bool
	vitals      atomic.Pointer[control.Audience]

	mu      sync.Mutex
	problem error
	// A shift is a time of good health. Its end closes all who joined during it.
	shift    context.Context
	endShift context.CancelCauseFunc
	serving  sync.WaitGroup // consumers and children
}

// New returns an edge, which serves once Run is called.
func New(config Config) *Edge {
	return newEdge(config, extent.NewReader(config.Net, config.Control), defaultTuning)
}

func newEdge(config Config, stores assemble.Stores, tuning tuning) *Edge {
	config.Log = cmp.Or(config.Log, slog.Default())
	cacheBytes := cmp.Or(config.CacheBytes, defaultCacheBytes)
	assembler := assemble.New(config.Control, stores, config.Archive)
	e := &Edge{
		config: config, tuning: tuning, metrics: newMetrics(config.Metrics), problem: errStarting,
		confirmer: admit.Confirmer{Control: config.Control},
	}
	limit := rate.Limit(diskRate)
	if config.SharesDisk {
		limit = sharedDiskRate
	}
	e.files = kept.New(kept.Config{FS: tuning.fs, Dir: config.Dir, MaxBytes: config.DiskBytes, MaxMemory: cacheBytes / 6})
	demand := new(share.Demand)
	borrower := &share.Borrower{
		Demand: demand, Self: config.Self, Net: config.Net, View: config.Control.View, Leader: config.Control.Leader, Patience: tuning.sourcePatience, Asked: e.metrics.asked,
		CoreWaits: func() time.Duration { return tuning.CoreWaits() + work.Waited(work.Verify) },
	}
	e.cache = cache.New(cache.Config{
		Assembler: assembler, Origin: config.Origin, Bytes: cacheBytes, Files: e.files, DiskRate: limit, Log: config.Log, Rendered: e.metrics.rendered, Borrow: borrower.Borrow,
	})
	e.vitals.Store(new(control.Audience))
	e.feed = feed.New(feed.Config{
		Self: config.Self, Net: config.Net, Control: config.Control, Source: cmp.Or[assemble.Source](config.Origin, assembler), Cache: e.cache, Log: config.Log,
		Forms: demand, Races: e.metrics.races, Patience: tuning.sourcePatience, Linger: tuning.linger,
	})
	e.streams = stream.NewHub(stream.Config{
		Control: config.Control, Feed: e.feed, Cache: e.cache, Log: config.Log, Metrics: e.metrics.Metrics,
		Bytes: cacheBytes, ContinueExpired: config.ContinueExpired, AlwaysDeflate: config.AlwaysDeflate, Tuning: tuning.Tuning,
	})
	e.shift, e.endShift = context.WithCancelCause(context.Background())
	feed.PackedRelay.Handle(config.Net, func(ctx context.Context, child *rpc.Pipe[feed.PackedUpdate, feed.Request]) error {
		return e.serveChild(func() error { return e.feed.ServePacked(ctx, child) })
	})
	share.Lend(config.Net, e.feed.AtHand)
	askReach.Handle(config.Net, e.reach)
	askPeer.Handle(config.Net, e.describe)
	return e
}

// Run serves until ctx ends. It then closes every consumer with code 1001, so
// that they resume elsewhere, and returns nil.
func (e *Edge) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { e.cache.Keep(ctx) })
	w := watcher{Edge: e, balanced: time.Now(), flowed: time.Now()}
	tasks.Go(func() { e.streams.ReportQuiet(ctx, e.config.Self) })
	tasks.Go(func() { w.consult(ctx) })
	tasks.Go(func() { e.standBy(ctx) })
	tasks.Go(func() { e.warmUp(ctx) })
	for {
		w.check(time.Now())
		select {
		case <-time.After(wait.UntilTick(w.interval())):
		case <-ctx.Done():
			e.setHealth(errStopping, true)
			e.serving.Wait()
			e.streams.Close()
			e.feed.Close()
			e.cache.Close()
			return nil
		}
	}
}

// Health returns nil if the edge can serve, and otherwise why not.
func (e *Edge) Health() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.problem
}

// Warning is for health, or "".
func (e *Edge) Warning() string {
	if !e.catchingUp.Load() {
		return ""
	}
	return fmt.Sprintf("this node has lately been over %s behind the feed, and some consumers have yet to catch up: driftwood consumers says how far", maxBehind)
}

func (e *Edge) setHealth(problem error, evict bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.problem = problem
	switch open := e.shift.Err() == nil; {
	case open && evict:
		if n := e.streams.Count(); n > 0 && !errors.Is(problem, errStopping) {
			e.config.Log.Warn("closing all consumers, so that they move", "consumers", n, "cause", problem)
		}
		e.endShift(problem)
	case !open && problem == nil:
		e.shift, e.endShift = context.WithCancelCause(context.Background())
	}
}

// enter returns the present shift, if the edge is healthy. Call serving.Done after it.
func (e *Edge) enter() (context.Context, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.problem != nil {
		return nil, e.problem
	}
	e.serving.Add(1)
	return e.shift, nil
}

// serveChild returns when the shift ends, even while a child that hangs blocks
// a send: only returning ends the stream, and with it the send.
func (e *Edge) serveChild(serve func() error) error {
	shift, err := e.enter()
	if err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() {
		defer e.serving.Done()
		e.children.Add(1)
		defer e.children.Add(-1)
		ended <- serve()
	}()
	select {
	case err := <-ended:
		return err
	case <-shift.Done():
		return context.Cause(shift)
	}
}
