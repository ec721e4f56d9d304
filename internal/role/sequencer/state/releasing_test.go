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

		r.submit(r.commit(alice, 6, 7))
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

func TestAccountsTakeTurnsAtReleasingAndOneThatIsTakenDownWaits(t *testing.T) {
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
	r.must(Command{Moderate: &control.Moderation{Action: control.TakeDownAccount, Subject: bob}})
	r.feed()
	require.Equal(t, chainOf("alice", 3, 5), r.releaseAll())
	r.must(Command{Moderate: &control.Moderation{Action: control.TakeDownAccount, Subject: bob, Undo: true}})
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

func TestAnAccountsOtherEventsWaitAtTheHostForItsParkedCommits(t *testing.T) {
	for _, kind := range []model.ClaimKind{model.ClaimAccount, model.ClaimSync} {
		r := newRig(t)
		r.stream(r.commit(alice, 0, 1))
		r.parkLarge(alice, 2, 3)
		r.feed()
		cursor, filler, next := r.cursor(), r.commit(alice, 1, 2), r.status(alice, "deactivated")
		if kind == model.ClaimSync {
			next = r.commit(alice, 0, 5)
			next.Kind = kind
		}
		last := r.commit(bob, 0, 1)
		r.stream(filler, next, last)
		r.expect("alice 1>2")
		require.Equal(t, cursor, r.cursor())
		r.must(Command{Conclude: &model.Finding{Kind: model.StatusDiffers, Basis: r.get(alice), Status: model.Status{Inactive: true}}})
		require.Equal(t, chainOf("alice", 2, 3), r.releaseAll())
		r.stream(filler, next, last)
		require.Len(t, r.feed(), 2)
		require.Equal(t, last.HostSeq, r.cursor())
	}
}
