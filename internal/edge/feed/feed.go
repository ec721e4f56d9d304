// Package feed keeps an edge's ring at the head of the log, from the stores or
// from a parent edge, for as long as anyone reads it.
package feed

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/edge/assemble"
	"driftwood.example/driftwood/internal/edge/block"
	"driftwood.example/driftwood/internal/edge/history"
	"driftwood.example/driftwood/internal/edge/tree"
	"driftwood.example/driftwood/internal/model"
	"driftwood.example/driftwood/internal/rpc"
)

// Config is what a feed needs.
type Config struct {
	Self      model.NodeID
	Net       *rpc.Network
	Assembler *assemble.Assembler
	History   *history.Cache
	Log       *slog.Logger
	RingBytes int64
	// Linger is how long the feed goes on without readers, in case they return.
	Linger time.Duration
}

// Feed is safe for concurrent use.
type Feed struct {
	config Config
	runs   sync.WaitGroup

	mu        sync.Mutex
	run       *run // nil while idle
	readers   int
	idleSince time.Time
}

// Status describes the feed. All of it is zero while the feed is idle.
type Status struct {
	Running bool
	Source  tree.Source
	Span    block.Span
	// Behind is how long it has lacked an event, and Stuck how long it has not moved since.
	Behind, Stuck time.Duration
}

// New returns an idle feed.
func New(config Config) *Feed { return &Feed{config: config} }

// Join returns a reader, which must be closed. An idle feed starts above head.
func (f *Feed) Join(head model.Seq) *Reader {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.run == nil {
		ctx, stop := context.WithCancel(context.Background())
		r := &run{Config: f.config, ring: block.NewRing(head, f.config.RingBytes), stop: stop}
		f.run = r
		f.runs.Go(func() { r.follow(ctx) })
	}
	f.readers++
	return &Reader{feed: f, run: f.run}
}

func (f *Feed) leave() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.readers--
	f.idleSince = time.Now()
}

// Check stops a feed that has long had no readers, and returns its status.
// Call it regularly.
func (f *Feed) Check(now time.Time) Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.run != nil && f.readers == 0 && now.Sub(f.idleSince) > f.config.Linger {
		f.run.stop()
		f.run = nil
	}
	if f.run == nil {
		return Status{}
	}
	return f.run.status()
}

// Close stops the feed. Call it once every reader is closed.
func (f *Feed) Close() {
	f.mu.Lock()
	if f.run != nil {
		f.run.stop()
		f.run = nil
	}
	f.mu.Unlock()
	f.runs.Wait()
}

// Reader is the one way to read the log, at the head or behind it. It holds no
// position and no block.
type Reader struct {
	feed *Feed
	run  *run
}

// Close lets the feed go idle.
func (r *Reader) Close() { r.feed.leave() }

// Found tells where a read found its blocks.
type Found struct {
	InHistory bool
	// Later is set if there were none yet. It is closed when there may be.
	Later <-chan struct{}
}

// Read visits one or more blocks that continue from after, until visit returns
// false. It returns assemble.ErrTrimmed if the next event has expired.
func (r *Reader) Read(ctx context.Context, after model.Seq, visit func(*block.Block) bool) (Found, error) {
	span, later := r.run.ring.Scan(after, visit)
	if after >= span.After {
		return Found{Later: later}, nil
	}
	b, err := r.run.History.Read(ctx, after, span.After)
	if err == nil {
		visit(b)
	}
	return Found{InHistory: true}, err
}
