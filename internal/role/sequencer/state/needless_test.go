package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// The #sync may be of the earlier stay, on a late stream. Or the host has served that tree since the return, and then imported ours.
func TestASyncFollowsAnOlderTreeWhicheverStayItIsOf(t *testing.T) {
	for name, older := range map[string]bool{"an older tree": true, "none": false} {
		t.Run(name, func(t *testing.T) {
			r := newEmptyRigAt(t, model.NewestVersion)
			r.beginAtB()
			r.hearOfMove(hostA, key1, 10)
			r.hearOfMove(hostB, key1, 20)
			r.submit(from(hostB, r.commit(alice, minute(0), minute(21))))
			r.check(minute(21))
			r.hearOfMove(hostA, key1, 30)
			r.feed()
			told := ""
			if older {
				r.submit(r.sync(alice, minute(0)))
				told = " as sync"
			}
			first, second := r.commit(alice, minute(21), minute(31)), r.commit(alice, minute(31), minute(32))
			r.submit(first, second)
			r.check(minute(32))
			r.expect("alice own identity", label(first)+told, label(second))
		})
	}
}

func TestACommitFromBeforeARoundTripGoesOutThoughItIsReadAfterIt(t *testing.T) {
	for name, isStray := range map[string]bool{"the other host has built on it": false, "it has not": true} {
		t.Run(name, func(t *testing.T) {
			r := newEmptyRigAt(t, model.NewestVersion)
			r.resolve(alice, hostA, key1)
			r.submit(r.commit(alice, 0, minute(0)))
			late := r.commit(alice, minute(0), minute(9))
			if isStray {
				late = r.commit(alice, minute(0), minute(8))
			}
			r.hearOfMove(hostB, key1, 10)
			away := from(hostB, r.commit(alice, minute(9), minute(10)))
			r.submit(away)
			r.hearOfMove(hostA, key1, 11)
			r.feed()
			back := r.commit(alice, minute(10), minute(12))
			r.submit(late, back)
			r.check(minute(12))
			if isStray {
				r.expect(label(away)+" as sync", "alice own identity", label(back))
			} else {
				r.expect(label(late), "alice own identity", label(away), "alice own identity", label(back))
			}
			require.Zero(t, r.get(alice).Parked)
		})
	}
}

func TestACommitOutOfOrderBeginsNoDoubtIfAHeadLeadsBackToIt(t *testing.T) {
	for name, isReadAgain := range map[string]bool{"it was sent late": false, "a second reading may bring strays too": true} {
		t.Run(name, func(t *testing.T) {
			r := newEmptyRigAt(t, model.NewestVersion)
			r.beginAtB()
			r.hearOfMove(hostA, key1, 10)
			r.submit(r.commit(alice, minute(0), minute(11)))
			r.named(r.get(alice), minute(11))
			late := r.commit(alice, minute(11), minute(12))
			head := r.commit(alice, minute(12), minute(13))
			r.submit(head)
			r.named(r.get(alice), minute(13))
			if !isReadAgain {
				late = r.commit(alice, minute(11), minute(12))
			}
			r.feed()
			next := r.commit(alice, minute(13), minute(14))
			r.submit(late, next)
			if isReadAgain {
				r.expect()
				r.check(minute(14))
			}
			r.expect(label(late), label(head), label(next))
		})
	}
}

// Ingest has let the later claims go before it heard of the refusal.
func TestNothingOvertakesACommitThatAChangeHasRefusedIfThatIsUndone(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"a tombstone": func(r *rig) {
			r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: alice, FromFeed: true}}}})
		},
		"a new key": func(r *rig) { r.resolve(alice, hostA, key2) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.stream(r.commit(alice, 0, 1))
			first, second := r.commit(alice, 1, 2), r.commit(alice, 2, 3)
			change(r)
			r.stream(first, second)
			r.resolve(alice, hostA, key1)
			r.tickFor(10 * time.Second)
			r.feed()
			r.stream(r.commit(alice, 3, 4), r.sync(alice, 6))
			r.expect()
			r.submit(first, second)
			require.Equal(t, []string{"alice 2>3", "alice 3>4", "alice sync 6"}, r.feed()[1:])
		})
	}
}

// The host goes back to a backup with its clock set back, so the branch that it has left sorts among the valid commits.
func TestCommitsBehindAGapAndADeadBranchGoOutBeforeAChange(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*rig)
		told   string
	}{
		"a deletion": {func(r *rig) { r.stream(r.status(alice, "deleted")) }, `alice own status "deleted"`},
		"a pause":    {func(r *rig) { r.stream(r.status(alice, "deactivated")) }, `alice own status "deactivated"`},
		"a move":     {func(r *rig) { r.resolve(alice, hostB, key1) }, "alice own identity"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.stream(r.commit(alice, 0, 1), r.commit(alice, 10, 13), r.commit(alice, 15, 30))
			r.stream(r.commit(alice, 5, 12), r.commit(alice, 12, 14), r.commit(alice, 16, 17), r.commit(alice, 17, 18))
			c.change(r)
			r.expect("alice 0>1", "alice 5>12 as sync", "alice 12>14", "alice 16>17 as sync", "alice 17>18", c.told)
		})
	}
}

func TestAHeadStillLeadsBackAtADeletionOnceALateCommitHasClosedItsGap(t *testing.T) {
	r := newEmptyRigAt(t, model.NewestVersion)
	r.beginAtB()
	r.hearOfMove(hostA, key1, 10)
	first, head := r.commit(alice, minute(0), minute(11)), r.commit(alice, minute(12), minute(13))
	r.submit(first, head)
	r.named(r.get(alice), minute(13))
	late := r.commit(alice, minute(11), minute(12))
	r.submit(late)
	r.feed()
	r.conclude(model.Finding{Kind: model.StatusDiffers, Basis: r.get(alice).Basis(), Status: model.Deleted})
	r.expect("alice own identity", label(first), label(late), label(head), `alice own status "deleted"`)
}

func TestALateCommitOfADeadBranchCostsNoneOfTheLivingOne(t *testing.T) {
	r := newRig(t)
	r.stream(r.commit(alice, 0, 1), r.commit(alice, 5, 12), r.commit(alice, 12, 14), r.commit(alice, 4, 8), r.commit(alice, 14, 15))
	r.stream(r.status(alice, "deactivated"))
	r.expect("alice 0>1", "alice 4>8 as sync", "alice 5>12 as sync", "alice 12>14", "alice 14>15", `alice own status "deactivated"`)
}

// The commit in flight can never go out, so nothing is to be read again for it.
func TestANewKeySetsNoHostBack(t *testing.T) {
	r := newRig(t)
	r.stream(r.commit(alice, 0, 1))
	r.resolve(alice, hostA, key2)
	inFlight := r.batch(r.commit(alice, 1, 2))
	r.must(Command{Batch: inFlight})
	next := withKey2(r.commit(alice, 2, 3))
	waiting := r.batch(r.claim(model.ClaimIdentity, bob))
	waiting.Unreceipted, waiting.SetAside = inFlight.Number, []model.AsideChange{{Host: hostA, Assignment: 1, SetAside: model.SetAside{
		DID: alice, From: next.HostSeq, Through: next.HostSeq, Rev: 3, LastRev: 3, BadKey: key1,
	}}}
	r.must(Command{Batch: waiting})
	claimed := r.batch(next)
	claimed.Unreceipted = inFlight.Number
	r.must(Command{Batch: claimed})
	r.advance(model.StreamPosition{Cursor: 10})
	r.resync(r.get(alice), 3)
	require.EqualValues(t, 10, r.cursor())
	require.Contains(t, r.feed(), "alice 2>3 as sync")
}

func TestAPauseLetsNoDeadBranchOut(t *testing.T) {
	r := newRig(t)
	r.stream(r.commit(alice, 0, 1), r.commit(alice, 10, 13), r.commit(alice, 13, 20), r.commit(alice, 5, 12))
	r.stream(r.status(alice, "deactivated"))
	r.expect("alice 0>1", "alice 5>12 as sync", `alice own status "deactivated"`)
}
