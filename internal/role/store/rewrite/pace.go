package rewrite

import (
	"context"
	"runtime"
	"time"

	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// sliceBytes of frames take about a millisecond, which is all that a live event can be kept waiting.
	sliceBytes = 256 << 10
	// A shorter wait for a core shows that one was free.
	prompt = 100 * time.Microsecond
	// maxRest keeps rewriting going however busy the cores are.
	maxRest = 5 * time.Millisecond
)

// pace keeps rewriting behind live work. The runtime has no priorities, so it
// gives its core up between slices, and stays away for as long as it had to wait for it.
type pace struct{ bytes int }

func (p *pace) yield(ctx context.Context, ev segment.Event) error {
	p.bytes += len(ev.Before) + len(ev.After)
	if p.bytes < sliceBytes {
		return nil
	}
	p.bytes = 0
	start := time.Now()
	runtime.Gosched()
	if waited := time.Since(start); waited > prompt {
		wait.Sleep(ctx, min(waited, maxRest))
	}
	return ctx.Err()
}
