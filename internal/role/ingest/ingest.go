// Package ingest reads the hosts assigned to a node, verifies their events,
// makes them durable, and asks the sequencer to order them. It keeps nothing
// that must last, and leaves every check that needs history to the sequencer.
//
// Events flow one way:
//
//	readers -> queue -> loop <-> verifiers
//	                     |
//	                   packer -> stores -> submitter -> sequencer
//
// Each host has one reader, or is a sleeper while it is offline. The loop owns a triage.Core, which makes
// the decisions. A flow.Queue bounds the events that have no receipt,
// so any stall downstream ends in sockets that are not read.
// A host that keeps memory from the others is disconnected, and read again from its cursor.
package ingest

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/memory"
)

// retryPause follows a failed call to the sequencer.
const retryPause = 25 * time.Millisecond

// Config is what the role needs. Metrics may be nil.
type Config struct {
	Self     model.NodeID
	Net      *rpc.Network
	Control  *control.Client
	Outbound *outbound.Client
	Verifier *verify.Verifier
	// ExtentAge is the longest that one extent is written to.
	ExtentAge time.Duration
	// DialDirectory probes the link to the outside.
	DialDirectory func(context.Context) error
	// Memory bounds the bytes of hosts' events, and Sockets their connections. Both default to the process's.
	Memory  int64
	Sockets *files.Slots
	Watcher Watcher
	// Passing, if set, hears of each verified event, in the order in which they are submitted. It must be quick.
	Passing func(*model.Claim, *event.Event)
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Watcher hears of each assigned host whenever it changes. Watch, Rest and Forget must not block.
type Watcher interface {
	Watch(host model.Host)
	// Rest takes the place of Watch for a host with no connection. Its argument is never modified.
	Rest(host *model.Host)
	Forget(model.HostID)
	// CompleteBlocks returns a commit's blocks, with the records that it lacks if its host soon gives them.
	CompleteBlocks(context.Context, model.HostID, *event.Event) []byte
}

// Ingest is the role. It is safe for concurrent use.
type Ingest struct {
	config  Config
	metrics *metrics
	current atomic.Pointer[pipeline]
	gauges  gauges

	newcomers newcomers
	// These bound the lines that hosts can cause in the log. A host's status always has its latest problem and refusal.
	problems, refusals *rate.Limiter
}

// New returns the role, not yet running.
func New(config Config) *Ingest {
	hosts, _ := files.Shares().NewSlots()
	config.Memory, config.Sockets = cmp.Or(config.Memory, memory.Shares().Intake), cmp.Or(config.Sockets, hosts)
	in := &Ingest{
		config: config, metrics: newMetrics(config.Metrics), newcomers: newcomers{first: semaphore.NewWeighted(1)},
		problems: rate.NewLimiter(1, 20), refusals: rate.NewLimiter(0.2, 20),
	}
	control.AskMismatches.Handle(config.Net, in.mismatches)
	return in
}

// Run works until ctx ends. It then returns nil.
func (in *Ingest) Run(ctx context.Context) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { in.watchOutside(ctx) })
	for {
		s := newPipeline(in)
		in.current.Store(s)
		err := s.run(ctx)
		in.current.Store(nil)
		if ctx.Err() != nil {
			return nil
		}
		in.config.Log.Warn("ingest is reading all its hosts again", "cause", err)
	}
}
