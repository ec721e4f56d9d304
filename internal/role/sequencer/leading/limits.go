package leading

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

// Events expire only by a commit, and a commit needs room on most voters' disks.
// So the state stops growing while those are down to their reserve.

// ReserveInterval is how often that is looked at.
const ReserveInterval = 100 * time.Millisecond

// AwaitRoom returns once the state may grow.
func (t *Term) AwaitRoom(ctx context.Context) error {
	for !t.MostVotersHaveRoom() {
		if !wait.Sleep(ctx, ReserveInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// MostVotersHaveRoom reports whether most are above their reserve.
func (t *Term) MostVotersHaveRoom() bool {
	nodes := t.State.Summary().View.Nodes
	short := model.Count(nodes, func(n model.Node) bool { return n.Voter && t.Contacts.Vitals(n.ID).Short })
	return 2*short <= model.Count(nodes, func(n model.Node) bool { return n.Voter })
}

// Retention is the state's. A voter's longer one counts also before the state has heard of it.
func (t *Term) Retention() time.Duration {
	summary := t.State.Summary()
	return max(t.Self.Retention, summary.Retention.Kept, summary.View.Retention())
}
