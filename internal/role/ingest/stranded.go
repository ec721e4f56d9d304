package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/wait"
)

// lifeline is what tells whether this node can carry its hosts' events. It is safe for concurrent use.
type lifeline struct {
	frames   atomic.Int64           // from all hosts, since the last look
	heard    atomic.Pointer[string] // a host that sent one lately
	storing  atomic.Uint64          // the batch that waits for the stores, or 0
	stranded atomic.Bool
}

func (l *lifeline) hear(host string) {
	if l.frames.Add(1) == 1 {
		l.heard.Store(new(host))
	}
}

// Stranded reports that the node reaches its leader, but not the outside or not the stores, so that its hosts are better read elsewhere.
func (in *Ingest) Stranded() bool { return in.lifeline.stranded.Load() }

func (in *Ingest) watchLifeline(ctx context.Context) {
	var reach stream.Reach
	var probes sync.WaitGroup
	defer probes.Wait()
	results := make(chan func())
	probe := func(link *stream.Link, reaches func(context.Context) bool) {
		if !link.BeginProbe() {
			return
		}
		probes.Go(func() {
			probing, cancel := context.WithTimeout(ctx, stream.ProbeTimeout)
			defer cancel()
			// With nobody to take the hosts, there is no need to ask.
			reached := in.config.Control.View().Taking(model.Ingest) < 2 || reaches(probing)
			wait.Send(ctx, results, func() { link.Probed(reached) })
		})
	}
	// A ticker would make up for a stall with two looks at once.
	look := time.NewTimer(stream.LookInterval)
	defer look.Stop()
	for {
		select {
		case <-look.C:
			look.Reset(stream.LookInterval)
			reach.Observe(in.look())
			probe(&reach.Outside, in.reachesOutside)
			probe(&reach.Stores, in.reachesStores)
		case apply := <-results:
			apply()
		case <-ctx.Done():
			return
		}
		if problem := reach.Problem(); in.lifeline.stranded.Swap(problem != "") != (problem != "") && ctx.Err() == nil {
			in.config.Log.Warn("whether this node should read hosts has changed", "stranded", problem != "", "cause", problem)
		}
	}
}

func (in *Ingest) look() stream.Look {
	pulse, _ := in.config.Control.Pulse()
	s := in.current.Load()
	return stream.Look{Frames: in.lifeline.frames.Swap(0), HasHosts: s != nil && s.hosts.any(), Storing: in.lifeline.storing.Load(), Head: pulse.Bounds.Head}
}

// reachesOutside tries a host too, so that an outage of the directory strands nobody.
func (in *Ingest) reachesOutside(ctx context.Context) bool {
	tries := []func(context.Context) error{in.config.DialDirectory}
	if host := in.lifeline.heard.Load(); host != nil {
		tries = append(tries, func(ctx context.Context) error { return in.config.Outbound.Dial(ctx, *host) })
	}
	return succeed(ctx, 1, tries)
}

// reachesStores blames the link only if enough stores for a write are up.
func (in *Ingest) reachesStores(ctx context.Context) bool {
	view := in.config.Control.View()
	var tries []func(context.Context) error
	for _, n := range view.Nodes {
		if n.Takes(model.Store) {
			tries = append(tries, func(ctx context.Context) error { return in.config.Greet(ctx, n.Addr) })
		}
	}
	if len(tries) < view.SyncCopies || succeed(ctx, view.SyncCopies, tries) {
		return true
	}
	<-ctx.Done() // a dead store refuses at once, and the view takes this long to show it
	return in.config.Control.View().Taking(model.Store) < view.SyncCopies
}

// succeed makes the tries side by side, and reports whether enough of them succeed.
func succeed(ctx context.Context, enough int, tries []func(context.Context) error) bool {
	results := make(chan error, len(tries))
	for _, try := range tries {
		go func() { results <- try(ctx) }()
	}
	for left := len(tries); left > 0 && enough > 0; left-- {
		if <-results == nil {
			enough--
		}
	}
	return enough <= 0
}
