// Package feed keeps an edge's ring at the head of the log, from the stores or
// from a parent edge, for as long as anyone reads it.
package feed

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/history"
	"driftwood.example/driftwood/internal/role/edge/tree"
)

// Config is what a feed needs.
type Config struct {
	Self      model.NodeID
	Net       *rpc.Network
	Assembler *assemble.Assembler
	History   *history.Cache
	Log       *slog.Logger
	Races     prometheus.Counter
	// Patience is tree.Patience, except in tests.
	Patience  time.Duration
	RingBytes int64
	// Linger is how long the feed goes on without readers, in case they return.
	Linger time.Duration
}

// Feed is safe for concurrent use.
type Feed struct {
	config Config
	runs   sync.WaitGroup
	packed packCache

	mu         sync.Mutex
	run        *run // nil while idle
	readers    map[model.Shard]int
	needProofs int // of the readers
	idleSince  time.Time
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
func New(config Config) *Feed {
	return &Feed{config: config, packed: packCache{byBlock: map[*block.Block]packer{}}, readers: map[model.Shard]int{}}
}

// Join returns a reader of a selection, which must be closed. An idle feed starts above head.
func (f *Feed) Join(head model.Seq, selection model.Selection) *Reader {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.run == nil {
		ctx, stop := context.WithCancel(context.Background())
		r := &run{Config: f.config, ring: block.NewRing(head, f.config.RingBytes), stop: stop, packed: &f.packed, demand: f.demand}
		f.run = r
		f.runs.Go(func() { r.follow(ctx) })
	}
	f.count(selection, 1)
	return &Reader{feed: f, run: f.run, selection: selection}
}

func (f *Feed) leave(selection model.Selection) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.count(selection, -1)
	f.idleSince = time.Now()
}

func (f *Feed) count(selection model.Selection, change int) {
	if selection.Detail == model.WithProofs {
		f.needProofs += change
	}
	cover := selection.Cover
	if len(cover) == 0 {
		cover = model.Cover{{}}
	}
	for _, shard := range cover {
		f.readers[shard] += change
		if f.readers[shard] == 0 {
			delete(f.readers, shard)
		}
	}
}

// demand returns what the readers need between them, if there are any.
func (f *Feed) demand() (model.Selection, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	demand := model.Selection{Cover: model.CoverOf(slices.Collect(maps.Keys(f.readers))...)}
	if f.needProofs == 0 {
		demand.Detail = model.WithoutProofs
	}
	return demand, len(f.readers) > 0
}

// Check stops a feed that has long had no readers, and returns its status.
// Call it regularly.
func (f *Feed) Check(now time.Time) Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.run != nil && len(f.readers) == 0 && now.Sub(f.idleSince) > f.config.Linger {
		f.run.stop()
		f.run = nil
	}
	if f.run == nil {
		return Status{}
	}
	return f.run.status()
}

// Keep is the ring's Keep. An idle feed ignores it.
func (f *Feed) Keep(after model.Seq, spare int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.run != nil {
		f.run.ring.Keep(after, spare)
	}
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
	feed      *Feed
	run       *run
	selection model.Selection
}

// Close lets the feed go idle.
func (r *Reader) Close() { r.feed.leave(r.selection) }

// Found tells where a read found its blocks.
type Found struct {
	InHistory bool
	// Later is set if there were none yet. It is closed when there may be.
	Later <-chan struct{}
}

// Read visits one or more blocks that continue from after, until visit returns
// false. It returns assemble.ErrTrimmed if the next event has expired.
func (r *Reader) Read(ctx context.Context, after model.Seq, visit func(*block.Block) bool) (Found, error) {
	if later, held := r.Scan(after, visit); held || later != nil {
		return Found{Later: later}, nil
	}
	demand, _ := r.feed.demand() // and not this reader's alone, so that readers share blocks
	b, err := r.run.History.Read(ctx, after, r.run.ring.Span().After, model.Selection{Cover: demand.Cover, Detail: r.selection.Detail})
	if err == nil {
		visit(b)
	}
	return Found{InHistory: true}, err
}

// Scan is Read for the ring alone, and never waits. It reports whether the ring
// held the next block, or else when it may; neither, if that block is history.
func (r *Reader) Scan(after model.Seq, visit func(*block.Block) bool) (later <-chan struct{}, held bool) {
	_, later = r.run.ring.Scan(after, func(b *block.Block) bool {
		if !b.Selection().Includes(r.selection) || !r.run.History.Current(b) { // it was fetched before this reader came, or before a redaction
			return false
		}
		held = true
		return visit(b)
	})
	return later, held
}
