package crawling

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/system/wait"
)

// dormantPause spreads the dormant hosts over the seconds after a failover.
const dormantPause = 50 * time.Millisecond

// Assignments answers control.Assignments.
func (l *Leader) Assignments(ctx context.Context, r *control.AssignmentsRequest) (*control.AssignmentsReply, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if r.Since != 0 && r.Page != 0 {
		wait.Sleep(ctx, dormantPause)
	}
	for {
		seen := l.State.Summary()
		reply, err := l.State.Assignments(r)
		if err != nil || r.Since == 0 || len(reply.Hosts)+len(reply.Gone) > 0 {
			return reply, err
		}
		select {
		case <-seen.HostsOutdated:
		case <-ctx.Done():
			return reply, nil
		}
	}
}
