package edge

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (e *Edge) cutOffFromOrigin() bool { return e.config.Origin != nil && e.config.Origin.CutOff() }

// haltCause says why no event can get a seq, or "".
func (e *Edge) haltCause(beatReply *control.HeartbeatReply, recent bool, view *model.View) string {
	if e.config.Origin != nil {
		return e.config.Origin.Halt()
	}
	if !recent {
		return "this node has no leader"
	}
	if halts := beatReply.Halts(view); len(halts) > 0 {
		return halts[0].Cause
	}
	return ""
}

// noteHalt passes a cause on to the consumers, once the halt is longer than the promised latency.
func (w *watcher) noteHalt(now time.Time, cause string) {
	if cause == "" {
		w.flowed = now
	}
	if cause == "" || now.Sub(w.flowed) >= w.tuning.haltNotice {
		w.streams.SetHalt(cause)
	}
}
