package state

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// AC1. The host rewinds behind a gap, and sets its clock back, so the dead branch has the highest rev.
func TestADeadBranchDisownsNoCommitThatCameAfterIt(t *testing.T) {
	for name, judge := range map[string]func(*rig, model.Account){
		"at a deactivation": func(r *rig, _ model.Account) {
			r.submit(r.statusAt("deactivated", minute(70)), r.statusAt("", minute(71)))
		},
		"with no export": func(r *rig, before model.Account) {
			r.must(Command{Finding: &model.Finding{Kind: model.Resynced, Basis: before.Basis(), Head: model.Head{Rev: minute(63)}}})
		},
		"named before the rewind": func(r *rig, before model.Account) { r.named(before, minute(69)) },
		"denied after it":         func(r *rig, before model.Account) { r.named(before, minute(61)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := awayForAnHour(t)
			r.submit(r.statusAt("", minute(60)), r.commit(alice, minute(61), minute(69)))
			before := r.get(alice)
			first, second := r.commit(alice, minute(61), minute(62)), r.commit(alice, minute(62), minute(63))
			r.submit(first, second)
			judge(r, before)
			r.resync(r.get(alice), minute(63))
			require.Subset(t, r.feed(), []string{label(first) + " as sync", label(second)})
			require.Zero(t, r.get(alice).Parked)
		})
	}
}

func TestAnExportDropsNoLaterForkThoughAllThatWasParkedHasGoneMeanwhile(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.submitDisputed(r.commit(alice, 2, 9))
	before := r.get(alice)
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: alice, FromFeed: true}}}})
	r.resolve(alice, hostA, key1)
	r.submit(r.commit(alice, 3, 5))
	r.endRun(math.MaxUint64) // the commit that had gone does not come back
	r.resync(before, 4)
	r.resync(r.get(alice), 5)
	require.Contains(t, r.feed(), "alice 3>5 as sync")
}

func TestAnExportDropsAllOfABranchThatTheStreamHasLeftToo(t *testing.T) {
	for name, left := range map[string]bool{"the export's head came last": true, "it came first, so the export may be cached": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			if r.submit(r.commit(alice, 0, 1)); !left {
				r.submit(r.commit(alice, 2, 5))
			}
			if r.submit(r.commit(alice, 3, 8), r.commit(alice, 8, 9)); left {
				r.submit(r.commit(alice, 2, 5))
			}
			r.resync(r.get(alice), 5)
			r.expect("alice 0>1", "alice 2>5 as sync")
			require.Equal(t, left, r.get(alice).Parked == 0)
		})
	}
}

func TestAnOldRevAfterAResetHasAnInactiveAccountChecked(t *testing.T) {
	r := newRig(t)
	replay := r.commit(alice, 0, 5)
	r.submit(replay, r.status(alice, "deactivated"), replay)
	require.Empty(t, r.markedOn(hostA))
	rewound := r.commit(alice, 1, 2)
	rewound.Epoch, rewound.HostSeq = 1, 1
	r.submit(rewound)
	require.Equal(t, []string{alice}, r.markedOn(hostA))
}
