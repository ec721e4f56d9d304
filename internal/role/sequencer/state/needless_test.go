package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

// In each of these a valid commit that the relay has read does not go out as a commit.
func TestNoSyncStandsInForACommitThatCouldHaveGoneOut(t *testing.T) {
	for name, story := range map[string]func(r *rig) (valid model.Claim){
		"a #sync of an earlier stay is read after the return": func(r *rig) model.Claim {
			r.beginAtB()
			r.hearOfMove(hostA, key1, 10)
			unread := r.sync(alice, minute(0))
			r.hearOfMove(hostB, key1, 20)
			r.submit(from(hostB, r.commit(alice, minute(0), minute(21))))
			r.check(minute(21))
			r.hearOfMove(hostA, key1, 30)
			valid := r.commit(alice, minute(21), minute(31))
			r.submit(unread, valid)
			r.check(minute(31))
			return valid
		},
		"the last commit before a round trip is read after it": func(r *rig) model.Claim {
			r.resolve(alice, hostA, key1)
			r.submit(r.commit(alice, 0, minute(0)))
			valid := r.commit(alice, minute(0), minute(9))
			r.hearOfMove(hostB, key1, 10)
			r.submit(from(hostB, r.commit(alice, minute(9), minute(10))))
			r.hearOfMove(hostA, key1, 11)
			r.submit(valid, r.commit(alice, minute(10), minute(12)))
			r.check(minute(12))
			return valid
		},
		"a new host sends a commit out of order, and then a #sync": func(r *rig) model.Claim {
			r.beginAtB()
			r.hearOfMove(hostA, key1, 10)
			r.submit(r.commit(alice, minute(0), minute(11)))
			r.named(r.get(alice), minute(11))
			r.submit(r.commit(alice, minute(12), minute(13)))
			r.named(r.get(alice), minute(13))
			r.submit(r.commit(alice, minute(11), minute(12)))
			r.named(r.get(alice), minute(13))
			valid := r.commit(alice, minute(13), minute(14))
			r.submit(valid, r.sync(alice, minute(15)))
			r.check(minute(15))
			return valid
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newEmptyRigAt(t, model.NewestVersion)
			valid := story(r)
			r.tickFor(time.Minute)
			feed := r.feed()
			require.GreaterOrEqual(t, r.get(alice).Head.Rev, valid.Head.Rev)
			testkit.OpenBug(t, "needless sync", unless(slices.Contains(feed, label(valid)), feed))
		})
	}
}

// The host goes back to a backup with its clock set back, so the branch that it has left sorts between two valid commits.
func TestCommitsBehindAGapAndADeadBranchGoOutBeforeADeletion(t *testing.T) {
	r := newRig(t)
	r.stream(r.commit(alice, 0, 1), r.commit(alice, 10, 13), r.commit(alice, 5, 12), r.commit(alice, 12, 14))
	r.stream(r.status(alice, "deleted"))
	feed := r.feed()
	require.Contains(t, feed, `alice status "deleted"`)
	testkit.OpenBug(t, "deletion after a rollback", unless(slices.Contains(feed, "alice 12>14"), feed))
}
