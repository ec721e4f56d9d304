package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// The host has deleted a first try, by a fast clock. Two heads end the doubt while all its commits are parked behind a gap,
// and a second reading then brings that status.
func TestAStatusFromBeforeParkedCommitsOnlyHasTheHostAsked(t *testing.T) {
	eachArrival(t, func(t *testing.T, r *rig) {
		deleted, unread := r.statusAt("deleted", minute(63)), r.commit(alice, minute(0), minute(61))
		for rev := 62; rev <= 63; rev++ {
			r.submit(r.commit(alice, minute(rev-1), minute(rev)))
			r.conclude(model.Finding{Kind: model.Named, Basis: r.get(alice).Basis(), Head: head(minute(rev))})
		}
		require.False(t, r.get(alice).Returned)
		r.submit(deleted)
		r.expect()
		require.Equal(t, model.Deleted, r.get(alice).Hint.Status)
		r.submit(unread)
		r.check(minute(63))
		require.Equal(t, minute(63), r.get(alice).Head.Rev)
		require.Equal(t, model.Status{}, r.get(alice).HostStatus)
	})
}

// The first head still counts, so the next one ends the doubt, and a later break costs no commit before it.
func TestACommitThatClosesAGapDoesNotBeginTheDoubtAgain(t *testing.T) {
	eachArrival(t, func(t *testing.T, r *rig) {
		named := func(rev int) {
			r.conclude(model.Finding{Kind: model.Named, Basis: r.get(alice).Basis(), Head: head(minute(rev))})
		}
		first, second := r.commit(alice, minute(0), minute(61)), r.commit(alice, minute(61), minute(62))
		afterGap, late := r.commit(alice, minute(63), minute(64)), r.commit(alice, minute(62), minute(63))
		r.submit(first)
		named(61)
		r.submit(second, afterGap)
		named(64)
		r.submit(late)
		named(64)
		r.expect(label(first), label(second), label(late), label(afterGap))
		next, imported := r.commit(alice, minute(64), minute(65)), r.sync(alice, minute(66))
		r.submit(next, imported)
		r.check(minute(66))
		r.expect(label(next), label(imported))
	})
}

// A head has led back to the first commit, which waits for its store. The second is cut off by the host's #sync.
func TestABreakThatItsHostAnnouncesCostsNoEarlierCommit(t *testing.T) {
	eachArrival(t, func(t *testing.T, r *rig) {
		first := r.commit(alice, minute(0), minute(61))
		r.submit(first)
		away := storesAway{r, r.extent}
		r.restart()
		r.named(r.get(alice), minute(61))
		cutOff, imported := r.commit(alice, minute(61), minute(62)), r.sync(alice, minute(63))
		r.submit(cutOff, imported)
		r.named(r.get(alice), minute(63))
		away.comeBack()
		r.check(minute(63))
		r.expect(label(first), label(imported))
	})
}
