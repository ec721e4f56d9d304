package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// parkLarge parks commits of about a megabyte, from the one that builds on since.
func (r *rig) parkLarge(did string, since, last tid.TID) {
	for ; since < last; since++ {
		batch := r.batch(r.commit(did, since, since+1))
		batch.Sizes = []model.Size{model.SizeOf(900_000)}
		r.must(Command{Batch: batch})
	}
}

// releaseAll returns the events, and checks that no step has more than one.
func (r *rig) releaseAll() (feed []string) {
	for r.Summary().Releasing {
		r.must(Command{Release: 1 << 20})
		step := r.feed()
		require.LessOrEqual(r.t, len(step), 1)
		feed = append(feed, step...)
	}
	return feed
}

func chainOf(name string, since, last int) (feed []string) {
	for ; since < last; since++ {
		feed = append(feed, fmt.Sprintf("%s %d>%d", name, since, since+1))
	}
	return feed
}

func TestLargeParkedCommitsGoOutInStepsWhateverFreesThem(t *testing.T) {
	for name, c := range map[string]struct{ hold, free func(*rig) }{
		"the gap is filled": {func(*rig) {}, func(r *rig) { r.submit(r.commit(alice, 1, 2)) }},
		"the account is active again": {
			func(r *rig) { r.submit(r.commit(alice, 1, 2), r.status(alice, "deactivated")) },
			func(r *rig) { r.submit(r.status(alice, "")) },
		},
	} {
		r := newRig(t)
		r.submit(r.commit(alice, 0, 1))
		c.hold(r)
		r.parkLarge(alice, 2, 6)
		r.feed()
		c.free(r)
		require.Len(t, r.feed(), 1, name)

		// Neither a new commit nor a #sync overtakes them.
		sync := r.commit(alice, 6, 7)
		sync.Kind = model.ClaimSync
		r.submit(r.commit(alice, 6, 7), sync)
		r.expect()
		r.must(Command{Release: 1})
		require.Equal(t, chainOf("alice", 2, 3), r.feed(), name)
		for r.Summary().Releasing {
			r.must(Command{Release: 1 << 20})
		}
		require.Equal(t, chainOf("alice", 3, 7), r.feed(), name)
		require.Zero(t, r.get(alice).Parked)
	}
}

func TestAccountsTakeTurnsAtReleasingAndOneThatIsInactiveWaits(t *testing.T) {
	r := newRig(t)
	for _, did := range []string{alice, bob} {
		r.submit(r.commit(did, 0, 1))
		r.parkLarge(did, 2, 5)
		r.submit(r.commit(did, 1, 2))
	}
	r.feed()
	r.must(Command{Release: 1 << 20})
	r.must(Command{Release: 1 << 20})
	require.ElementsMatch(t, slices.Concat(chainOf("alice", 2, 3), chainOf("bob", 2, 3)), r.feed())
	r.submit(r.status(bob, "deactivated"))
	r.feed()
	require.Equal(t, chainOf("alice", 3, 5), r.releaseAll())
	r.submit(r.status(bob, ""))
	r.feed()
	require.Equal(t, chainOf("bob", 3, 5), r.releaseAll())
}

func TestAnAccountThatASweepFoundIsNewAtItsFirstCommit(t *testing.T) {
	r := newRig(t)
	r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: alice, Listed: model.Listed{Rev: 1, Commit: head(1).Commit}}}}})
	r.TakeArrivals()
	r.submit(r.commit(alice, 1, 2), r.commit(alice, 2, 3))
	require.Equal(t, map[model.HostID]int64{hostA: 1}, r.TakeArrivals())
}
