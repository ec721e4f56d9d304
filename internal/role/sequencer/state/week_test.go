package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// weekEnds is the minute that is a week after eachArrival's.
const weekEnds = 61 + 7*24*60

func aWeekAfterEachArrival(t *testing.T, test func(*testing.T, *rig)) {
	eachArrival(t, func(t *testing.T, r *rig) {
		r.conclude(model.Finding{Kind: model.InStep, Basis: r.get(alice).Basis()})
		r.now = minute(weekEnds + 60).Time()
		test(t, r)
	})
}

func TestEventsFromOverAWeekAfterAMoveNeedNoCheck(t *testing.T) {
	aWeekAfterEachArrival(t, func(t *testing.T, r *rig) {
		pause, resumption := r.statusAt("takendown", minute(weekEnds+1)), r.statusAt("", minute(weekEnds+2))
		r.submit(pause)
		require.Zero(t, r.get(alice).Mark)
		commit := r.commit(alice, minute(0), minute(weekEnds+3))
		r.submit(resumption, commit)
		r.expect(label(pause), label(resumption), label(commit))
		require.False(t, r.get(alice).Returned)
	})
}

func TestAStatusWithinTheWeekOrTheFutureOrWithNoDateHasTheHostAsked(t *testing.T) {
	for _, date := range []tid.TID{minute(weekEnds - 2), minute(weekEnds + 66), 0} {
		aWeekAfterEachArrival(t, func(t *testing.T, r *rig) {
			r.submit(r.statusAt("deleted", date))
			r.expect()
			require.True(t, r.get(alice).Hint.Withheld())
		})
	}
}

func TestACommitFromAfterTheWeekVouchesForNoEarlierOne(t *testing.T) {
	within, after, last := minute(weekEnds-2), minute(weekEnds+1), minute(weekEnds+3)
	t.Run("that it builds on", func(t *testing.T) {
		aWeekAfterEachArrival(t, func(_ *testing.T, r *rig) {
			first, second := r.commit(alice, minute(0), within), r.commit(alice, within, after)
			r.submit(first, second)
			r.expect()
			r.named(r.get(alice), after)
			r.expect(label(first), label(second))
		})
	})
	t.Run("that it passes over", func(t *testing.T) {
		aWeekAfterEachArrival(t, func(t *testing.T, r *rig) {
			stray, valid := r.commit(alice, minute(0), within), r.commit(alice, minute(0), after)
			r.submit(stray, valid)
			r.expect(label(valid))
			require.Zero(t, r.get(alice).Parked)
		})
	})
	t.Run("that comes after it", func(t *testing.T) {
		aWeekAfterEachArrival(t, func(_ *testing.T, r *rig) {
			valid := r.commit(alice, after, last)
			r.submit(valid, r.commit(alice, minute(0), within))
			r.expect()
			r.check(last)
			r.expect(label(valid) + " as sync")
		})
	})
	for name, check := range map[string]func(*rig){
		"before a gap": func(r *rig) { r.check(last) },
		"at a host that names no head": func(r *rig) {
			r.conclude(model.Finding{Kind: model.Resynced, Basis: r.get(alice).Basis(), Head: model.Head{Rev: last}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			aWeekAfterEachArrival(t, func(_ *testing.T, r *rig) {
				second, third := r.commit(alice, within, after), r.commit(alice, minute(weekEnds+2), last)
				r.submit(r.commit(alice, minute(0), within), second, third)
				check(r)
				r.expect(label(second)+" as sync", label(third)+" as sync")
			})
		})
	}
}

func TestAFurtherMoveBeginsANewWeek(t *testing.T) {
	for name, move := range map[string]func(*rig){
		"and back": func(r *rig) { r.hearOfMove(hostB, key1, weekEnds+10); r.hearOfMove(hostA, key1, weekEnds+20) },
		"and back within one page": func(r *rig) {
			change := IdentityChange{DID: alice, Identity: r.get(alice).Identity, FromFeed: true}
			r.must(Command{Identities: &Identities{Changes: []IdentityChange{change}, WasAway: []int{0}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			aWeekAfterEachArrival(t, func(_ *testing.T, r *rig) {
				r.submit(r.commit(alice, minute(0), minute(weekEnds+1)))
				r.feed()
				move(r)
				r.submit(r.commit(alice, minute(weekEnds+1), minute(weekEnds+15)), r.statusAt("deleted", minute(weekEnds+16)))
				r.expect()
			})
		})
	}
}

// newcomer has moved to host A at minute 0, and consumers have never heard of it.
func newcomer(t *testing.T) *rig {
	r := newEmptyRigAt(t, model.NewestVersion)
	r.now = minute(1).Time()
	change := IdentityChange{DID: alice, Identity: model.Identity{Host: hostNames[hostA], Key: key1}, Create: true}
	past := model.Past{Hosts: model.Trail{}.With(hostNames[hostB]), Since: minute(0).Time().UnixMilli()}
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{change}, Past: &past}})
	return r
}

func TestAWithheldStatusIsToldThoughOnlyTheListHasShownItsAccount(t *testing.T) {
	takenDown := model.Status{Inactive: true, Reason: "takendown"}
	r := newcomer(t)
	listed := control.ListedAccount{DID: alice, Listed: model.Listed{Rev: minute(0), Commit: head(minute(0)).Commit, Status: takenDown}}
	r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{listed}}})
	r.submit(r.statusAt("takendown", minute(1)))
	r.expect()
	r.conclude(model.Finding{Kind: model.InStep, Basis: r.get(alice).Basis()})
	r.expect(`alice own status "takendown"`)
}

func TestANewcomerWhoseStatusIsNotConfirmedIsHidden(t *testing.T) {
	r := newcomer(t)
	r.submit(r.statusAt("deleted", minute(1)))
	r.tickFor(3 * time.Minute)
	r.expect(`alice own status ""`)
}

// submitChain returns the last rev.
func (r *rig) submitChain(count int) (rev tid.TID) {
	rev = minute(0)
	for count > 0 {
		claims := make([]model.Claim, min(count, 1000))
		for i := range claims {
			claims[i] = r.commit(alice, rev, rev+1)
			rev++
		}
		r.submit(claims...)
		count -= len(claims)
	}
	return rev
}

func TestAHostsShareOfTheDiskBoundsItsCommitsInDoubt(t *testing.T) {
	const count = 70_000
	for _, room := range []int{count, count - 10} {
		r := newcomer(t)
		r.must(Command{Tick: &Tick{Retention: time.Hour, HostShare: int64(room) << 11}})
		last := r.submitChain(count)
		r.check(last)
		feed := r.feed()
		require.Len(t, feed, room)
		first := last - tid.TID(room)
		want := label(r.commit(alice, first, first+1))
		if room < count {
			want += " as sync"
		}
		require.Equal(t, want, feed[0])
		h, _ := r.Host(hostNames[hostA])
		require.EqualValues(t, 1, h.Assignment, "the host is not set back")
	}
}
