package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

func (r *rig) submitDisputed(c model.Claim) {
	b := r.batch(c)
	b.Disputed = []int{0}
	r.must(Command{Batch: b})
}

// eachArrival has an account with a head of minute 0 come to host A at minute 60, in each way that it can.
func eachArrival(t *testing.T, test func(*testing.T, *rig)) {
	for name, arrive := range map[string]func(*rig){
		"a first move":      func(r *rig) { r.beginAtB(); r.hearOfMove(hostA, key1, 60) },
		"an undated move":   func(r *rig) { r.beginAtB(); r.now = minute(60).Time(); r.resolve(alice, hostA, key1) },
		"a return":          func(r *rig) { r.resolve(alice, hostA, key1); r.leaveForAnHour(true) },
		"an undated return": func(r *rig) { r.resolve(alice, hostA, key1); r.leaveForAnHour(false) },
		"by way of two others": func(r *rig) {
			r.beginAtB()
			r.hearOfMove(hostA, key1, 5)
			r.moveTo(alice, refuge)
			r.hearOfMove(hostB, key1, 20)
			r.hearOfMove(hostA, key1, 60)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newEmptyRigAt(t, model.NewestVersion)
			arrive(r)
			r.tickFor(time.Minute)
			r.now = minute(61).Time()
			r.feed()
			test(t, r)
		})
	}
}

func (r *rig) beginAtB() {
	r.resolve(alice, hostB, key1)
	r.submit(from(hostB, r.commit(alice, 0, minute(0))))
}

// byEachClock gives the dates that an event of minute 59 can bear.
func byEachClock(t *testing.T, test func(*testing.T, *rig, tid.TID)) {
	for clock, date := range map[string]tid.TID{"slow": minute(0) + 1, "right": minute(59), "fast": minute(63)} {
		t.Run(clock, func(t *testing.T) { eachArrival(t, func(t *testing.T, r *rig) { test(t, r, date) }) })
	}
}

func TestAStatusFromBeforeAMoveOnlyHasTheHostAsked(t *testing.T) {
	byEachClock(t, func(t *testing.T, r *rig, date tid.TID) {
		r.submit(r.statusAt("deleted", date))
		r.expect()
		require.Equal(t, model.Hint{Status: model.Deleted}, r.get(alice).Hint)
		require.NotZero(t, r.get(alice).Mark)
		r.must(Command{Finding: &model.Finding{Kind: model.InStep, Basis: r.get(alice).Basis()}})
		require.Zero(t, r.get(alice).Hint)
	})
}

func TestNoDateLetsOutACommitFromBeforeAMove(t *testing.T) {
	for name, then := range map[string]func(*rig){
		"the host lacks it": func(r *rig) { r.named(r.get(alice), minute(0)) },
		"a #sync":           func(r *rig) { r.submit(r.sync(alice, minute(70))); r.named(r.get(alice), minute(70)) },
		"a gap":             func(r *rig) { r.submit(r.commit(alice, minute(69), minute(70))); r.resync(r.get(alice), minute(70)) },
		"a deactivation":    func(r *rig) { r.submit(r.statusAt("", minute(60)), r.statusAt("deactivated", minute(70))) },
		"a further move":    func(r *rig) { r.hearOfMove(hostB, key1, 70) },
		"no export": func(r *rig) {
			r.must(Command{Finding: &model.Finding{Kind: model.Resynced, Basis: r.get(alice).Basis(), Head: model.Head{Rev: minute(70)}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			byEachClock(t, func(t *testing.T, r *rig, date tid.TID) {
				stray := r.commit(alice, minute(0), date)
				r.submit(stray)
				then(r)
				require.NotContains(t, r.feed(), label(stray))
			})
		})
	}
}

func TestNoDateDropsACommitThatLeadsToTheHostsHead(t *testing.T) {
	byEachClock(t, func(_ *testing.T, r *rig, date tid.TID) {
		first, second := r.commit(alice, minute(0), date), r.commit(alice, date, minute(72))
		r.submit(first, r.statusAt("deactivated", date), r.statusAt("takendown", minute(70)), r.statusAt("", minute(71)), second)
		r.named(r.get(alice), minute(72))
		r.expect(`alice status ""`, label(first), label(second))
	})
}

func TestACommitThatComesAfterItsSuccessorWasNamedIsJudgedByTheHeadToo(t *testing.T) {
	byEachClock(t, func(_ *testing.T, r *rig, date tid.TID) {
		first, second := r.commit(alice, minute(0), date), r.commit(alice, date, minute(64))
		for _, c := range []model.Claim{second, first} {
			r.submit(c)
			r.named(r.get(alice), minute(64))
		}
		r.expect(label(first), label(second))
	})
}

func TestARepeatedStatusOnlyHasTheHostAsked(t *testing.T) {
	for _, statuses := range [][2]string{{"", "deactivated"}, {"takendown", ""}} {
		r := newRig(t)
		r.submit(r.commit(alice, 0, 1), r.status(alice, statuses[0]))
		r.feed()
		b := r.batch(r.status(alice, statuses[1]))
		b.Repeated = []int{0}
		r.must(Command{Batch: b})
		r.expect()
		require.NotZero(t, r.get(alice).Mark)
	}
}

func TestCommitsBehindAGapGoOutBeforeWhatWouldStrandThem(t *testing.T) {
	for name, then := range map[string]func(*rig){
		"a deactivation": func(r *rig) { r.submit(r.status(alice, "deactivated")) },
		"a move":         func(r *rig) { r.resolve(alice, hostB, key1) },
		"a new key":      func(r *rig) { r.resolve(alice, hostA, key2) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, version := range []model.ClusterVersion{model.Version6, model.Version7} {
				r := newRigAt(t, version)
				r.submit(r.commit(alice, 0, 1), r.commit(alice, 2, 3), r.commit(alice, 3, 4))
				r.submitDisputed(r.commit(alice, 5, 6))
				then(r)
				feed := slices.DeleteFunc(r.feed(), func(e string) bool { return e == `alice status "deactivated"` })
				if version == model.Version6 {
					require.Equal(t, []string{"alice 0>1"}, feed)
				} else {
					require.Equal(t, []string{"alice 0>1", "alice 2>3 as sync", "alice 3>4"}, feed)
				}
			}
		})
	}
}

// The hosts are added at minute 0.
func TestAListedRevShowsAGapOnlyWhereTheStreamWasToBringIt(t *testing.T) {
	for name, c := range map[string]struct {
		listed, since int
		moved, gap    bool
	}{
		"a new key before the host was added": {listed: -20, since: -10},
		"a commit that the stream lost":       {listed: -20, since: 10, gap: true},
		"a rev that an import made up":        {listed: 19, since: 10, moved: true},
		"an import that the list lacks":       {listed: 5, since: 10, moved: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, host := newRig(t), hostA
			if c.moved {
				host = hostB
				r.hearOfMove(host, key1, 20)
			}
			r.must(Command{Listing: &control.Listing{Host: host, Accounts: []control.ListedAccount{{DID: alice, Listed: model.Listed{Rev: minute(c.listed)}}}}})
			first := from(host, r.commit(alice, minute(c.since), minute(30)))
			r.submit(first)
			r.named(r.get(alice), minute(30))
			if c.gap {
				r.expect()
			} else {
				r.expect(label(first))
				require.False(t, r.get(alice).OwesSync)
			}
		})
	}
}

func TestASyncFollowsAFirstCommitThatDoesNotBuildOnTheTreeThatWasListed(t *testing.T) {
	for name, c := range map[string]struct {
		since         int
		moved, inStep bool
	}{
		"commits were lost before a move":    {since: -5, moved: true},
		"an older backup was moved":          {since: -20, moved: true},
		"the import made up a rev":           {since: -10, moved: true, inStep: true},
		"it was restored, and then disputed": {since: -20},
	} {
		t.Run(name, func(t *testing.T) {
			r, host := newRig(t), hostA
			list := func(rev tid.TID) {
				listed := model.Listed{Rev: rev, Commit: head(minute(-10)).Commit}
				r.must(Command{Listing: &control.Listing{Host: host, Accounts: []control.ListedAccount{{DID: alice, Listed: listed}}}})
			}
			if list(minute(-10)); c.moved {
				host = hostB
				r.hearOfMove(host, key1, 20)
				r.must(Command{Finding: &model.Finding{Kind: model.InStep, Basis: r.get(alice).Basis()}})
				list(minute(19))
			}
			first := from(host, r.commit(alice, minute(c.since), minute(30)))
			r.submitDisputed(first)
			r.resolve(alice, host, key1)
			r.named(r.get(alice), minute(30))
			require.Contains(t, r.feed(), label(first))
			require.Equal(t, !c.inStep, r.get(alice).OwesSync)
		})
	}
}

func TestASecondMoveCausesNoSyncForAListThatWasOffSinceTheFirst(t *testing.T) {
	r := newRig(t)
	r.hearOfMove(hostB, key1, -10)
	r.must(Command{Listing: &control.Listing{Host: hostB, Accounts: []control.ListedAccount{{DID: alice, Listed: model.Listed{Rev: minute(-11)}}}}})
	r.hearOfMove(hostA, key1, 20)
	first := r.commit(alice, minute(-30), minute(30))
	r.submit(first)
	r.named(r.get(alice), minute(30))
	require.Contains(t, r.feed(), label(first))
	require.False(t, r.get(alice).OwesSync)
}

// Consumers fetch an account when it is announced as active.
func TestASyncFollowsAnImportIntoAnAccountThatWasAnnouncedAsActive(t *testing.T) {
	eachArrival(t, func(t *testing.T, r *rig) {
		active, empty, post := r.statusAt("", minute(61)), r.sync(alice, minute(59)), r.commit(alice, minute(0), minute(62))
		r.submit(active, empty, post)
		r.named(r.get(alice), minute(62))
		r.expect(label(active), label(post))
		require.True(t, r.get(alice).OwesSync)
	})
}

func TestASyncIsOwedForSuchAnImportThoughNoCommitFollows(t *testing.T) {
	eachArrival(t, func(t *testing.T, r *rig) {
		active, empty := r.statusAt("", minute(61)), r.sync(alice, minute(59))
		r.submit(active, empty)
		madeUp := model.Head{Rev: minute(62), Commit: r.get(alice).Head.Commit}
		r.conclude(model.Finding{Kind: model.Named, Basis: r.get(alice).Basis(), Head: madeUp})
		require.NotEqual(t, slices.Contains(r.feed(), label(empty)), r.get(alice).OwesSync, "one of the two must tell consumers of the break")
	})
}

// AC5.
func TestAWebAccountsFirstCommitWaitsForItsHostsHead(t *testing.T) {
	const site = "did:web:a.example"
	for name, since := range map[string]tid.TID{"the host has dropped it": minute(0), "it has kept it": minute(1), "a gap follows it": minute(2)} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.resolve(site, hostA, key1)
			first := r.commit(site, minute(0), minute(1))
			r.submit(first, r.commit(site, since, minute(3)))
			r.named(r.get(site), minute(3))
			require.Equal(t, since == minute(1), slices.Contains(r.feed(), label(first)))
		})
	}
}

func TestANewHostThatShowsTheAccountAsActiveHasNoMoreTimeToActivateIt(t *testing.T) {
	for name, show := range map[string]func(*rig){
		"by a commit that is parked": func(r *rig) { r.submit(r.commit(alice, minute(1), minute(61))) },
		"by a head": func(r *rig) {
			r.submit(r.commit(alice, minute(1), minute(59)))
			require.NotZero(r.t, r.get(alice).Settling)
			r.named(r.get(alice), minute(59))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newEmptyRigAt(t, model.NewestVersion)
			r.beginAtB()
			r.hearOfMove(hostA, key1, 60)
			show(r)
			require.Zero(t, r.get(alice).Settling)
		})
	}
}

func TestAWithheldStatusOutlastsTheCommitsBeforeItAndACachedList(t *testing.T) {
	eachArrival(t, func(t *testing.T, r *rig) {
		r.submit(r.commit(alice, minute(0), minute(60)), r.statusAt("deleted", minute(61)))
		r.named(r.get(alice), minute(60))
		r.must(Command{Suspect: &control.Suspicion{Host: hostA, DIDs: []string{alice}, Listed: []model.Listed{{Rev: minute(60)}}}})
		require.Equal(t, model.Hint{Status: model.Deleted}, r.get(alice).Hint)
	})
}

// Each time would read all of them, while the feed waits.
func TestAHostsEventsHaveManyParkedCommitsJudgedOnlyOnceBetweenChecks(t *testing.T) {
	r := newRigAt(t, model.Version7).leaveForAnHour(true)
	for i := range tid.TID(100) {
		r.submitDisputed(r.commit(alice, minute(70)+i, minute(70)+i+1))
	}
	pause := func() { r.submit(r.statusAt("deactivated", minute(71)+tid.TID(r.hostSeq)<<10), r.status(alice, "")) }
	pause()
	require.False(t, r.get(alice).Returned)
	r.submit(r.commit(alice, minute(1), minute(2)))
	pause()
	require.EqualValues(t, 101, r.get(alice).Parked)
	r.must(Command{Finding: &model.Finding{Kind: model.InStep, Basis: r.get(alice).Basis()}})
	pause()
	require.EqualValues(t, 100, r.get(alice).Parked)
}

func TestAHeadIsKnownByItsCommitThoughAnImportHasMadeUpItsRev(t *testing.T) {
	eachArrival(t, func(_ *testing.T, r *rig) {
		first, second := r.commit(alice, minute(0), minute(1)), r.commit(alice, minute(1), minute(2))
		r.submit(first, second, r.commit(alice, minute(2), minute(30)))
		r.must(Command{Finding: &model.Finding{Kind: model.Named, Basis: r.get(alice).Basis(), Head: model.Head{Rev: minute(59), Commit: second.Head.Commit}}})
		r.expect(label(first), label(second))
	})
}

func TestAFirstHeadVouchesForNothingThatWasParkedDuringItsCheck(t *testing.T) {
	for _, streamed := range []bool{false, true} {
		r := newRig(t)
		r.hearOfMove(hostB, key1, 60)
		base := from(hostB, r.commit(alice, 0, minute(0)))
		if !streamed {
			base = from(hostB, r.claim(model.ClaimRefusal, alice))
		}
		r.submit(base)
		before, stray := r.get(alice), from(hostB, r.commit(alice, minute(0), minute(59)))
		r.submit(stray)
		r.must(Command{Finding: &model.Finding{Kind: model.Named, Basis: before.Basis(), Head: head(minute(0))}})
		require.NotContains(t, r.feed(), label(stray))
	}
}

func TestConsumersAreToldWhileNoHeadComesForACommitInDoubt(t *testing.T) {
	eachArrival(t, func(_ *testing.T, r *rig) {
		waits := r.commit(alice, minute(0), minute(61))
		r.submit(waits)
		r.must(Command{Finding: &model.Finding{Kind: model.Resynced, Basis: r.get(alice).Basis(), Head: model.Head{Rev: minute(61)}}})
		r.expect(`alice own status "desynchronized"`)
		r.named(r.get(alice), minute(61))
		r.expect(label(waits), `alice own status ""`)
	})
}

func TestWithNoAuditLogAStatusFromBeforeTheLookupOnlyHasTheHostAsked(t *testing.T) {
	r := newEmptyRigAt(t, model.NewestVersion)
	r.now = minute(4).Time()
	change := IdentityChange{DID: alice, Identity: model.Identity{Host: hostNames[hostA], Key: key1}, Create: true}
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{change}, Past: new(model.UnknownPast(0, 0))}})
	r.submit(r.statusAt("deleted", minute(3)))
	r.expect()
}

func TestAnActivationFromBeforeAShortAbsenceAnnouncesNoReturn(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, minute(0)))
	r.now = minute(60).Time().Add(-time.Second)
	r.resolve(alice, hostB, key1)
	r.hearOfMove(hostA, key1, 60)
	stray := r.commit(alice, minute(0), minute(60))
	r.submit(r.statusAt("", minute(60)-3_000_000<<10), stray, r.sync(alice, minute(61)))
	r.named(r.get(alice), minute(61))
	require.NotContains(t, r.feed(), label(stray))
}

// With no audit log, the leader cannot tell that host from a former one.
func TestAStrangerWhoCopiesAWebAccountsRevCausesNoSync(t *testing.T) {
	const site = "did:web:a.example"
	r := newRig(t)
	r.resolve(site, hostA, key1)
	copied, first := from(hostB, r.claim(model.ClaimRefusal, site)), r.commit(site, minute(0), minute(1))
	copied.Head.Rev = minute(0)
	r.submit(copied, first)
	r.named(r.get(site), minute(1))
	feed := r.feed()
	require.Len(t, feed, 1)
	testkit.OpenBug(t, "copied rev", unless(slices.Contains(feed, label(first)), feed))
}
