package edge

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// With standbyCrowd consumers in the cluster, an edge has none only for a while, as after its restart or demotion.
const standbyCrowd = 100

// standBy keeps an edge with no consumers at the head, if a lost edge's crowd could come to it. Otherwise it would
// have to fetch what that crowd has missed beside the live feed, just when its link and the stores have least to spare.
func (w *watcher) standBy(ctx context.Context, couldInherit bool, beatReply *control.HeartbeatReply) {
	switch wanted := couldInherit && w.streams.Count() == 0 && beatReply.Following.Consumers >= standbyCrowd; {
	case wanted && w.standby == nil:
		w.standby = w.feed.Join(ctx, beatReply.Bounds.Head, model.Selection{})
	case !wanted && w.standby != nil:
		w.standby.Close()
		w.standby = nil
	}
}
