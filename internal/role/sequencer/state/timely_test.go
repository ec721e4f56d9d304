package state

import (
	"testing"

	"driftwood.example/driftwood/internal/cluster/model"
)

// awaitingSecondHead returns two parked commits of an account with no audit log, whose first a head has confirmed.
func awaitingSecondHead(t *testing.T) (r *rig, second, third model.Claim) {
	r = lookedUpWithNoLog(t)
	r.submit(r.commit(alice, minute(0), minute(1)))
	r.check(minute(1))
	r.feed()
	r.now = minute(20).Time()
	second, third = r.commit(alice, minute(1), minute(11)), r.commit(alice, minute(11), minute(12))
	r.submit(second, third)
	r.expect()
	return r, second, third
}

func TestWhatFollowsTimelyCommitsLetsThemOut(t *testing.T) {
	t.Run("a gap", func(t *testing.T) {
		r, second, third := awaitingSecondHead(t)
		r.submit(r.commit(alice, minute(13), minute(14)))
		r.expect(label(second), label(third))
	})
	t.Run("a sync", func(t *testing.T) {
		r, second, third := awaitingSecondHead(t)
		sync := r.sync(alice, minute(14))
		r.submit(sync)
		r.expect(label(second), label(third), label(sync))
	})
	t.Run("an identity", func(t *testing.T) {
		r, second, third := awaitingSecondHead(t)
		identity := r.identityAt(minute(14))
		r.submit(identity)
		r.expect(label(second), label(third), label(identity))
	})
	t.Run("but not a second reading", func(t *testing.T) {
		r, second, third := awaitingSecondHead(t)
		r.submit(second, third)
		r.expect()
	})
}
