package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

// The export bears the stray out, since the user has written the same record under the same TID at the other host.
// A valid commit by a slow clock gives the relay the same bytes.
func TestARecordThatWasWrittenAtBothHostsLetsNoStrayOut(t *testing.T) {
	firstMove := func(r *rig) { r.beginAtB(); r.hearOfMove(hostA, key1, 60) }
	returns := func(dated bool) func(*rig) {
		return func(r *rig) { r.resolve(alice, hostA, key1); r.leaveForAnHour(dated) }
	}
	for name, c := range map[string]struct {
		arrive func(*rig)
		date   tid.TID
	}{
		"a first move":      {firstMove, minute(59)},
		"a return":          {returns(true), minute(59)},
		"a fast clock":      {returns(true), minute(61)},
		"an undated return": {returns(false), minute(59)},
	} {
		t.Run(name, func(t *testing.T) {
			r := newEmptyRigAt(t, model.NewestVersion)
			c.arrive(r)
			stray, sync := r.commit(alice, minute(0), c.date), r.sync(alice, minute(63))
			r.submit(stray, sync)
			r.named(r.get(alice), minute(63), stray)
			feed := r.feed()
			require.Contains(t, feed, label(sync))
			testkit.OpenBug(t, "a record at both hosts", unless(!slices.Contains(feed, label(stray)), feed))
		})
	}
}

func TestNoDateDropsACommitThatTheExportBearsOut(t *testing.T) {
	byEachClock(t, func(_ *testing.T, r *rig, date tid.TID) {
		valid, sync := r.commit(alice, minute(0), date), r.sync(alice, minute(64))
		r.submit(valid, sync)
		r.named(r.get(alice), minute(64), valid)
		r.expect(label(valid), label(sync))
	})
}

func TestAnUnknownPastIsNoRecordOfAnAbsence(t *testing.T) {
	r := newEmptyRigAt(t, model.NewestVersion)
	r.now = minute(4).Time()
	change := IdentityChange{DID: alice, Identity: model.Identity{Host: hostNames[hostA], Key: key1}, Create: true}
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{change}, Past: new(model.UnknownPast(0, minute(2).Time().UnixMilli()))}})
	valid, sync := r.commit(alice, minute(0), minute(1)), r.sync(alice, minute(3))
	r.submit(valid, sync)
	r.named(r.get(alice), minute(3), valid)
	r.expect(label(valid), label(sync))
}

// By a fast clock, the first activation could be of the first stay, and the commit a stray from after it.
func TestThreeMovesThatAreReadAtOnceCostNoCommitBeforeTwoPauses(t *testing.T) {
	r := newEmptyRigAt(t, model.NewestVersion)
	r.beginAtB()
	for i, host := range []model.HostID{hostA, hostB, hostA} {
		r.hearOfMove(host, key1, 58+i)
	}
	r.now = minute(64).Time()
	valid := r.commit(alice, minute(0), minute(61))
	r.submit(r.statusAt("", minute(60)), valid, r.statusAt("deactivated", minute(62)), r.statusAt("", minute(63)), r.statusAt("deactivated", minute(64)))
	r.must(Command{Finding: &model.Finding{Kind: model.StatusDiffers, Basis: r.get(alice).Basis(), Status: model.Status{Inactive: true, Reason: "deactivated"}}})
	feed := r.feed()
	testkit.OpenBug(t, "three quick moves", unless(slices.Contains(feed, label(valid)), feed))
}

func TestTheSyncOfALaterActivationVouchesAfterThreeQuickMoves(t *testing.T) {
	for name, c := range map[string]struct {
		// The commits are of minutes 60 and 61. The #sync is of one of them.
		named      int
		gap        tid.TID
		early, out bool
	}{
		"it names the last commit":       {named: 61, out: true},
		"it came before that activation": {named: 61, early: true},
		"it names an earlier commit":     {named: 60},
		"a gap lies between the commits": {gap: 1, named: 61},
	} {
		t.Run(name, func(t *testing.T) {
			r := newEmptyRigAt(t, model.NewestVersion)
			r.beginAtB()
			for i, host := range []model.HostID{hostA, hostB, hostA} {
				r.hearOfMove(host, key1, 57+i)
			}
			r.now = minute(63).Time()
			r.submit(r.statusAt("", minute(59)))
			first, second := r.commit(alice, minute(0), minute(60)), r.commit(alice, minute(60)+c.gap, minute(61))
			r.submit(first, second)
			sync := func() { r.submit(r.sync(alice, minute(c.named))) }
			if c.early {
				sync()
			}
			if r.submit(r.statusAt("deactivated", minute(62)), r.statusAt("", minute(63))); !c.early {
				sync()
			}
			r.must(Command{Finding: &model.Finding{Kind: model.StatusDiffers, Basis: r.get(alice).Basis(), Status: model.Status{Inactive: true, Reason: "deactivated"}}})
			if feed := r.feed(); c.out {
				require.Subset(t, feed, []string{label(first), label(second)})
			} else {
				require.EqualValues(t, 3, r.get(alice).Parked, "they wait for a head")
			}
		})
	}
}

func TestAnEditBeforeASyncOfTheSameTreeIsConfirmed(t *testing.T) {
	r := awayForAnHour(t)
	like, unlike, sync := r.commit(alice, minute(0), minute(1)), r.commit(alice, minute(61), minute(62)), r.sync(alice, minute(63))
	sync.Head.Root = unlike.Head.Root
	r.submit(like, unlike, sync)
	r.must(Command{Finding: &model.Finding{Kind: model.Named, Basis: r.get(alice).Basis(), Head: sync.Head}})
	unsure, err := r.Unsure(alice)
	require.NoError(t, err)
	require.True(t, r.get(alice).Unplaced)
	testkit.OpenBug(t, "a break after a move", unless(len(unsure.Confirmed) == 1, r.feed()))
}

// Consumers fetch the account at its activation, and a later import brings it to the head that they had.
func TestASyncIsOwedIfANewHostIsActivatedWithAnOlderTree(t *testing.T) {
	r := newEmptyRigAt(t, model.NewestVersion)
	r.beginAtB()
	r.hearOfMove(hostA, key1, 60)
	r.submit(r.statusAt("", minute(60)), r.sync(alice, minute(-1)))
	testkit.OpenBug(t, "t-record/03", unless(r.get(alice).OwesSync, r.feed()))
}
