package ingest

import (
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
)

// maxEarlyRevs bounds what a host can make its reader keep.
const maxEarlyRevs = 64

// earlyRevs has, by account, a rev that was still in the future after a check.
type earlyRevs map[string]tid.TID

// checkTimeFor comes before an event can be refused as from the future. The host's whole stream waits for that,
// so it is not done for what follows a rev that was refused and would be again: that could not chain anyway.
func (r *reader) checkTimeFor(ev *event.Event) {
	cluster := r.pipeline.config.Control
	if refused, known := r.early[ev.DID]; known && ev.Rev >= refused && allowedFrom(refused).After(cluster.Now()) {
		return
	}
	if cluster.CheckTimeFor(r.reading, allowedFrom(ev.Rev)) {
		return
	}
	if r.early == nil || len(r.early) >= maxEarlyRevs {
		r.early = earlyRevs{}
	}
	r.early[strings.Clone(ev.DID)] = ev.Rev
}

func allowedFrom(rev tid.TID) time.Time { return rev.Time().Add(-verify.MaxRevAhead) }
