// Package edge serves the feed to consumers. It keeps nothing that must last.
//
// Events flow one way: assemble builds blocks, feed brings the newest, render puts them in the
// forms that consumers take, and cache holds those, in memory and in the files of kept. Each
// consumer's goroutine copies its messages to its socket, or sleeps while the broadcast does.
// The decisions are in pace, filter and tree.
package edge

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/cache"
	"driftwood.example/driftwood/internal/role/edge/feed"
	"driftwood.example/driftwood/internal/role/edge/kept"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/role/edge/socket"
	"driftwood.example/driftwood/internal/role/edge/tree"
)

const (
	defaultCacheBytes = 384 << 20
	// Renderings take at most so many bytes a second of a disk, and less of one that must also sync events.
	diskRate, sharedDiskRate = 400 << 20, 48 << 20
)

// Config describes an edge. Self, Net and Control are required.
type Config struct {
	Self    model.NodeID
	Net     *rpc.Network
	Control *control.Client
	Archive *archive.Archive // nil if there is none
	Log     *slog.Logger
	Metrics prometheus.Registerer

	// MaxConsumers is 4,096 by default.
	MaxConsumers int
	// MaxPerAddress is by default 64 for a public address, with no limit for a private one.
	MaxPerAddress  int
	TrustedProxies []netip.Prefix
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

// tuning holds the values that tests cannot wait for or fill.
type tuning struct {
	fs             vfs.FS
	patience       pace.Patience
	linger         time.Duration
	sourcePatience time.Duration
	// maxStuck is how long the feed may not move towards the head. It outlasts an
	// election, or a change of parent.
	maxStuck    time.Duration
	pinnedBytes int64 // of blocks kept by consumers that wait within a large message; 0 for a share of the cache
	// quiet is how long a filtered consumer gets nothing before it is told how far it has come.
	quiet time.Duration
	// repeatDelay is how much longer each repeat of a refused cursor waits for its error.
	repeatDelay time.Duration
}

var defaultTuning = tuning{
	fs:             vfs.Default,
	patience:       pace.Patience{Stall: 30 * time.Second, Slip: 10 * time.Minute},
	sourcePatience: tree.Patience,
	linger:         5 * time.Second,
	maxStuck:       1200 * time.Millisecond,
	quiet:          10 * time.Second,
	repeatDelay:    time.Second,
}

// Edge is safe for concurrent use.
type Edge struct {
	config     Config
	tuning     tuning
	metrics    *metrics
	feed       *feed.Feed
	files      *kept.Files
	cache      *cache.Cache
	filters    *semaphore.Weighted
	broadcast  *broadcast
	rejections *rejections
	inbox      *socket.Inbox
	roster     roster
	confirmer  confirmer

	pinned   *semaphore.Weighted
	trimmed  atomic.Int64
	children atomic.Int64
	offHead  atomic.Int64 // consumers that are stalled, in history or seldom written to
	vitals   atomic.Pointer[control.Audience]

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
		filters:    semaphore.NewWeighted(cacheBytes / 5),
		broadcast:  &broadcast{joined: make(chan struct{}, 1)},
		rejections: newRejections(),
		inbox:      socket.NewInbox(cacheBytes / 12),
		pinned:     semaphore.NewWeighted(cmp.Or(tuning.pinnedBytes, cacheBytes/3)),
		roster: roster{
			maxConsumers: cmp.Or(config.MaxConsumers, defaultMaxConsumers), maxPerAddress: config.MaxPerAddress,
			consumers: map[uint64]*consumer{}, byAddress: map[netip.Prefix]int{},
		},
	}
	limit := rate.Limit(diskRate)
	if config.SharesDisk {
		limit = sharedDiskRate
	}
	e.files = kept.New(kept.Config{FS: tuning.fs, Dir: config.Dir, MaxBytes: config.DiskBytes, MaxMemory: cacheBytes / 6})
	e.cache = cache.New(cache.Config{
		Assembler: assembler, Bytes: cacheBytes, Files: e.files, DiskRate: limit, Log: config.Log, Rendered: e.metrics.rendered,
	})
	e.confirmer = confirmer{control: config.Control, cache: e.cache}
	e.vitals.Store(new(control.Audience))
	e.feed = feed.New(feed.Config{
		Self: config.Self, Net: config.Net, Assembler: assembler, Cache: e.cache, Log: config.Log,
		Races: e.metrics.races, Patience: tuning.sourcePatience, Linger: tuning.linger,
	})
	e.shift, e.endShift = context.WithCancelCause(context.Background())
	feed.PackedRelay.Handle(config.Net, func(ctx context.Context, child *rpc.Pipe[feed.PackedUpdate, feed.Request]) error {
		return e.serveChild(func() error { return e.feed.ServePacked(ctx, child) })
	})
	askReach.Handle(config.Net, e.reach)
	return e
}

// Run serves until ctx ends. It then closes every consumer with code 1001, so
// that they resume elsewhere, and returns nil.
func (e *Edge) Run(ctx context.Context) error {
	ticker := time.NewTicker(healthInterval)
	defer ticker.Stop()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { e.broadcast.run(ctx, e.pause) })
	tasks.Go(func() { e.cache.Keep(ctx) })
	w := watcher{Edge: e, balanced: time.Now()}
	tasks.Go(func() { w.consult(ctx) })
	for {
		w.check(time.Now())
		select {
		case <-ticker.C:
		case <-ctx.Done():
			e.setHealth(errStopping, true)
			e.serving.Wait()
			e.feed.Close()
			e.cache.Close()
			return nil
		}
	}
}

// pause is the least time between writes to a consumer at the head.
func (e *Edge) pause() time.Duration {
	return pace.Pause(int(e.roster.count.Load() - e.offHead.Load()))
}

// Health returns nil if the edge can serve, and otherwise why not.
func (e *Edge) Health() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.problem
}

func (e *Edge) setHealth(problem error, evict bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.problem = problem
	switch open := e.shift.Err() == nil; {
	case open && evict:
		if n := e.roster.count.Load(); n > 0 && !errors.Is(problem, errStopping) {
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
