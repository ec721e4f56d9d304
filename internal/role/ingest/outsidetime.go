package ingest

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// Any host can cause the question, so its answer is used again for outsideTimeLasts.
	outsideTimeLasts   = time.Second
	outsideTimeTimeout = 2 * time.Second
)

type outsideTime struct {
	sync.Mutex
	asked time.Time
}

// checkTimeFor asks the directory for the time, before an event can be refused as from the future.
// That would lose it, and the clocks of machines that were paused are all wrong with no sign.
func (in *Ingest) checkTimeFor(ctx context.Context, ev *event.Event) {
	const near = verify.MaxRevAhead - model.MaxSkew
	if in.config.DirectoryDate == nil || ev.Rev.Time().Sub(in.config.Control.Now()) < near {
		return
	}
	in.outsideTime.Lock()
	defer in.outsideTime.Unlock()
	if time.Since(in.outsideTime.asked) < outsideTimeLasts || ctx.Err() != nil {
		return
	}
	// Other hosts wait for the same answer.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), outsideTimeTimeout)
	defer cancel()
	if date, err := in.config.DirectoryDate(ctx); err == nil {
		in.config.Control.TellOutsideTime(date)
	}
	in.outsideTime.asked = time.Now()
}
