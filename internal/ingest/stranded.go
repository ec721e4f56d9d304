package ingest

import (
	"context"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/ingest/stream"
	"driftwood.example/driftwood/internal/model"
	"driftwood.example/driftwood/internal/wait"
)

// lifeline is what tells whether this node can carry its hosts' events. It is safe for concurrent use.
type lifeline struct {
	heard    atomic.Bool   // from any host, since the last look
	storing  atomic.Uint64 // the batch that waits for the stores, or 0
	stranded atomic.Bool
}

func (l *lifeline) hear() {
	if !l.heard.Load() { // every reader comes here for every frame
		l.heard.Store(true)
	}
}

// Stranded reports that the node reaches its leader, but not the outside or not the stores, so that its hosts are better read elsewhere.
func (in *Ingest) Stranded() bool { return in.lifeline.stranded.Load() }

func (in *Ingest) watchLifeline(ctx context.Context) {
	var reach stream.Reach
	for wait.Sleep(ctx, stream.LookInterval) {
		pulse, _ := in.config.Control.Pulse()
		s := in.current.Load()
		look := stream.Look{Heard: in.lifeline.heard.Swap(false), HasHosts: s != nil && s.hosts.any(), Storing: in.lifeline.storing.Load(), Head: pulse.Bounds.Head}
		if reach.Observe(look) && in.config.DialOutside != nil && in.config.Control.View().Taking(model.Ingest) > 1 {
			dialling, cancel := context.WithTimeout(ctx, time.Second)
			reach.Dialled(in.config.DialOutside(dialling) == nil || in.lifeline.heard.Load())
			cancel()
		}
		if problem := reach.Problem(); in.lifeline.stranded.Swap(problem != "") != (problem != "") && ctx.Err() == nil {
			in.config.Log.Warn("whether this node should read hosts has changed", "stranded", problem != "", "cause", problem)
		}
	}
}
