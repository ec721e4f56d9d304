package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/wait"
)

const intakeLooks = 10

// gauges measure how well this node carries its hosts' events. They are safe for concurrent use.
type gauges struct {
	frames, bytes atomic.Int64           // from all hosts, since the last look
	heard         atomic.Pointer[string] // a host that sent a frame lately

	mu     sync.Mutex
	reach  stream.Reach
	intake float64
}

func (g *gauges) hear(host string, bytes int) {
	g.bytes.Add(int64(bytes))
	if g.frames.Add(1) == 1 {
		g.heard.Store(new(host))
	}
}

// Measure fills in the figures of the ingest role.
func (in *Ingest) Measure(progress *control.Progress) {
	g := &in.gauges
	g.mu.Lock()
	defer g.mu.Unlock()
	progress.Outside, progress.Intake, progress.Sockets = g.reach.Wait(time.Now()), g.intake, in.config.Sockets.Size()
}

func (in *Ingest) watchOutside(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	// A ticker would make up for a stall with two looks at once.
	for looked := time.Now(); wait.Sleep(ctx, stream.LookInterval); looked = time.Now() {
		if in.gauges.look(time.Since(looked)) {
			probes.Go(func() { in.probeOutside(ctx) })
		}
	}
}

func (g *gauges) look(elapsed time.Duration) (probe bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.intake += (float64(g.bytes.Swap(0))/elapsed.Seconds() - g.intake) / intakeLooks
	return g.reach.Look(time.Now(), g.frames.Swap(0))
}

func (g *gauges) reached() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.reach.Reached(time.Now())
}

// probeOutside tries a host too, so that an outage of the directory counts against nobody.
func (in *Ingest) probeOutside(ctx context.Context) {
	view := in.config.Control.View()
	if self, _ := view.Node(in.config.Self); self.Degraded == "" && view.Taking(model.Ingest) < 2 {
		in.gauges.reached() // with nobody to take the hosts, there is no need to ask
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stream.ProbeTimeout)
	defer cancel()
	var tries sync.WaitGroup
	defer tries.Wait()
	try := func(dial func(context.Context) error) {
		if dial(ctx) == nil {
			in.gauges.reached()
			cancel()
		}
	}
	if host := in.gauges.heard.Load(); host != nil {
		tries.Go(func() { try(func(ctx context.Context) error { return in.config.Outbound.Dial(ctx, *host) }) })
	}
	try(in.config.DialDirectory)
}
