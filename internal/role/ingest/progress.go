package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	intakeLooks = 10
	// unstoredAfter outlasts the demotion of a node whose hosts another could carry.
	unstoredAfter = 5 * time.Second
	// leastPause between two looks shows that this process has not been running.
	leastPause = 5 * time.Second
	// A host counts as heard just now for heardLooks after a frame.
	heardLooks = 3
	// One witness may bar this node alone.
	leastWitnesses = 2
	// witnessPause spares a witness the dial if an earlier one soon succeeds.
	witnessPause = 100 * time.Millisecond
)

// gauges measure how well this node carries its hosts' events. They are safe for concurrent use.
type gauges struct {
	frames, bytes atomic.Int64           // from all hosts, since the last look
	heard         atomic.Pointer[string] // a host that sent a frame lately

	storing atomic.Pointer[time.Time] // since when the next batch has waited for the stores

	mu     sync.Mutex
	reach  stream.Reach
	intake float64
	lively int // looks for which heard is still fresh
	// The last look, and the last that ended a pause of this process.
	looked, woke time.Time
	lacked       time.Time // the last moment at which too few stores were up
}

// awakeFor cuts a wait that ends now down to the time since this process was last paused, which says nothing of a host.
func (g *gauges) awakeFor(waited time.Duration, now time.Time) time.Duration {
	if waited < leastPause {
		return waited
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	// What came during a pause is read at about the time of the next look, before or after it.
	if !g.looked.IsZero() && now.Sub(g.looked) >= leastPause || now.Sub(g.woke) < leastPause {
		return 0
	}
	return min(waited, now.Sub(g.woke))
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
	if host := g.heard.Load(); host != nil && g.lively > 0 {
		progress.Heard = *host
	}
}

// Unstored reports that this node's events have long been waiting, though enough stores were up. It is asked for each heartbeat.
func (in *Ingest) Unstored() bool {
	return in.gauges.unstored(in.config.Control.View().LacksStores(), time.Now())
}

func (g *gauges) unstored(lacksStores bool, now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if lacksStores {
		g.lacked = now
	}
	since := g.storing.Load()
	return since != nil && min(now.Sub(*since), now.Sub(g.lacked)) >= unstoredAfter
}

func (in *Ingest) watchOutside(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	// A ticker would make up for a stall with two looks at once.
	for looked := time.Now(); wait.Lull(ctx, stream.LookInterval); looked = time.Now() {
		if in.gauges.look(time.Since(looked)) {
			probes.Go(func() { in.probeOutside(ctx) })
		}
	}
}

func (g *gauges) look(elapsed time.Duration) (probe bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if !g.looked.IsZero() && now.Sub(g.looked) >= leastPause {
		g.woke = now
	}
	g.looked = now
	g.intake += (float64(g.bytes.Swap(0))/elapsed.Seconds() - g.intake) / intakeLooks
	frames := g.frames.Swap(0)
	g.lively = max(0, g.lively-1)
	if frames > 0 {
		g.lively = heardLooks
	}
	return g.reach.Look(now, frames)
}

func (g *gauges) reached() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.reach.Reached(time.Now())
}

// probeOutside dials the host that was last heard, and those that other nodes go on hearing.
// The directory may be close by, so it speaks for them only if there are too few, or one of them refuses.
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
	try := func(dial func(context.Context) error) error {
		err := dial(ctx)
		if err == nil {
			in.gauges.reached()
			cancel()
		}
		return err
	}
	tryHost := func(host string) error {
		return try(func(ctx context.Context) error { return in.config.Outbound.Dial(ctx, host) })
	}
	tryDirectory := sync.OnceValue(func() error { return try(in.config.DialDirectory) })
	if host := in.gauges.heard.Load(); host != nil {
		tries.Go(func() { _ = tryHost(*host) })
	}
	for tried := map[string]bool{}; ; {
		beatReply, _ := in.config.Control.LastReply()
		if len(beatReply.Witnesses) < leastWitnesses {
			_ = tryDirectory()
			return
		}
		if !wait.Sleep(ctx, witnessPause) {
			return
		}
		if i := slices.IndexFunc(beatReply.Witnesses, func(host string) bool { return !tried[host] }); i >= 0 {
			tried[beatReply.Witnesses[i]] = true
			tries.Go(func() {
				if errors.Is(tryHost(beatReply.Witnesses[i]), syscall.ECONNREFUSED) {
					_ = tryDirectory()
				}
			})
		}
	}
}
