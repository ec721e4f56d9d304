package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// storesAway is a rig in which alice has commits behind a gap, in an extent that no store has confirmed since a restart.
type storesAway struct {
	*rig
	pinned model.ExtentID
}

func newStoresAway(t *testing.T) storesAway {
	r := newRig(t)
	r.stream(r.commit(alice, 0, 1), r.commit(alice, 2, 3), r.commit(alice, 3, 4))
	away := storesAway{r, r.extent}
	r.restart()
	return away
}

func (r storesAway) comeBack() {
	r.must(Command{Copies: &control.StoreReport{Node: node, Whole: []model.ExtentID{r.pinned}}})
	r.tickFor(time.Second)
}

func (r storesAway) pins() int { return r.storage.Row(r.pinned).Pins - r.storage.Row(r.pinned).Shelved }

func withKey2(c model.Claim) model.Claim {
	c.Key = key2
	return c
}

func TestCommitsBehindAGapOutlastANewKeyWhileTheirStoresAreAway(t *testing.T) {
	r := newStoresAway(t)
	r.resolve(alice, hostA, key2)
	r.stream(r.claim(model.ClaimIdentity, alice), withKey2(r.commit(alice, 4, 5)), r.commit(bob, 0, 1))
	r.tickFor(50 * time.Second)
	r.resync(r.get(alice), 5)
	r.expect("bob 0>1")
	r.comeBack()
	r.expect("alice 2>3 as sync", "alice 3>4", "alice own identity", "alice 4>5")
	require.Zero(t, r.pins())
}

func TestCommitsAreStrandedThoughTheirHostIsToBringThemAgain(t *testing.T) {
	r := newStoresAway(t)
	r.tickFor(10 * time.Second)
	r.resync(r.get(alice), 4)
	require.True(t, r.get(alice).Rereading)
	r.resolve(alice, hostB, key1)
	r.comeBack()
	r.expect("alice 2>3 as sync", "alice 3>4", "alice own identity")
}

func TestAMoveCountsAtOnceThoughItStrandsCommits(t *testing.T) {
	r := newStoresAway(t)
	r.resolve(alice, hostB, key1)
	refused := r.submit(r.commit(alice, 4, 5))
	require.Equal(t, model.WrongHost, refused[0].Verdict)
	r.comeBack()
	r.expect("alice 2>3 as sync", "alice 3>4", "alice own identity")
	require.Equal(t, []string{alice}, r.markedOn(hostB))
	require.Zero(t, r.pins())
}

func TestAStatusWaitsBehindStrandedCommits(t *testing.T) {
	r := newStoresAway(t)
	r.stream(r.status(alice, "deactivated"), r.commit(alice, 4, 5))
	r.expect()
	r.resolve(alice, hostB, key1)
	r.comeBack()
	r.expect("alice 2>3 as sync", "alice 3>4", "alice own identity", `alice own status "deactivated"`)
}

func TestAShortPauseBehindStrandedCommitsIsTold(t *testing.T) {
	r := newStoresAway(t)
	r.stream(r.status(alice, "deactivated"), r.status(alice, ""))
	r.expect(`alice own status "deactivated"`, `alice status ""`)
	r.comeBack()
	r.expect("alice 2>3 as sync", "alice 3>4")
	require.Zero(t, r.get(alice).Parked)
}

func TestStrandedCommitsWaitOnlyForAMinute(t *testing.T) {
	t.Run("before a new key", func(t *testing.T) {
		r := newStoresAway(t)
		r.resolve(alice, hostA, key2)
		r.tickFor(time.Minute)
		r.expect("alice own identity")
		r.comeBack()
		r.resync(r.get(alice), 4)
		r.expect("alice own sync 4")
		require.Zero(t, r.pins())
	})
	t.Run("before a pause", func(t *testing.T) {
		r := newStoresAway(t)
		r.stream(r.status(alice, "deactivated"))
		r.tickFor(time.Minute)
		r.comeBack()
		r.expect(`alice own status "deactivated"`)
		r.stream(r.status(alice, ""))
		r.resync(r.get(alice), 4)
		r.expect(`alice status ""`, "alice 2>3 as sync", "alice 3>4")
	})
}

func TestATakedownWaitsForNoStrandedCommit(t *testing.T) {
	r := newStoresAway(t)
	r.resolve(alice, hostB, key1)
	r.moderate(control.TakeDownAccount, alice, false)
	r.expect(`alice own status "takendown"`)
	require.Zero(t, r.pins())
	r.comeBack()
	r.expect()
}

// behindALostActivation has two commits that passed the fence, and one that was disputed.
func behindALostActivation(t *testing.T) *rig {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.status(alice, "deactivated"), r.commit(alice, 1, 2), r.commit(alice, 2, 3))
	r.submitDisputed(r.commit(alice, 3, 4))
	r.feed()
	return r
}

func TestCommitsBehindALostActivationGoOutOnceTheAccountIsActive(t *testing.T) {
	t.Run("at a new host", func(t *testing.T) {
		r := behindALostActivation(t)
		r.resolve(alice, hostB, key2)
		r.submit(from(hostB, r.claim(model.ClaimIdentity, alice)))
		r.tickFor(30 * time.Second)
		r.expect()
		r.submit(from(hostB, r.status(alice, "")))
		r.expect(`alice status ""`, "alice 1>2", "alice 2>3", "alice own identity")
	})
	t.Run("under a new key", func(t *testing.T) {
		r := behindALostActivation(t)
		r.resolve(alice, hostA, key2)
		r.must(Command{Finding: &model.Finding{Kind: model.StatusDiffers, Basis: r.get(alice).Basis()}})
		r.expect(`alice own status ""`, "alice 1>2", "alice 2>3", "alice own identity")
	})
	t.Run("and not otherwise", func(t *testing.T) {
		r := behindALostActivation(t)
		r.resolve(alice, hostB, key2)
		r.tickFor(time.Minute)
		r.submit(from(hostB, r.status(alice, "")))
		r.expect("alice own identity", `alice status ""`)
	})
}

// An erasure moves every commit out of its extents.
func TestStrandedCommitsAreReparked(t *testing.T) {
	r := behindALostActivation(t)
	r.resolve(alice, hostA, key2)
	moves, err := r.ToRepark([]model.ExtentID{r.extent}, 100)
	require.NoError(t, err)
	to := r.must(Command{OpenExtent: &OpenExtent{Stores: []model.NodeID{node}}}).Extent.ID
	for i := range moves {
		moves[i].To = storage.Spot{Location: model.Location{Extent: to, Length: 100}, Index: uint32(i)}
	}
	r.must(Command{Repark: moves})
	require.Zero(t, r.storage.Row(r.extent).Pins)
	require.Equal(t, 5, r.storage.Row(to).Pins)
}

func TestABreakAtTheNewHostTurnsNoStrandedCommitIntoASync(t *testing.T) {
	r := behindALostActivation(t)
	away := storesAway{r, r.extent}
	r.restart()
	r.resolve(alice, hostB, key1)
	r.submit(from(hostB, r.status(alice, "")), from(hostB, r.commit(alice, 3, 5)), from(hostB, r.sync(alice, 7)))
	r.named(r.get(alice), 7)
	away.comeBack()
	r.expect(`alice status ""`, "alice 1>2", "alice 2>3", "alice own identity", "alice sync 7")
}

func TestAnIdentityFollowsStrandedCommitsThatBeginAChain(t *testing.T) {
	r := newRig(t)
	r.resolve(alice, hostB, key1)
	r.resolve(alice, hostA, key1)
	r.stream(r.commit(alice, 0, 1))
	away := storesAway{r, r.extent}
	r.restart()
	r.named(r.get(alice), 1)
	r.resolve(alice, hostA, key2)
	away.comeBack()
	r.expect("alice 0>1", "alice own identity")
}

// Such a status was withheld, or set aside, at the first reading.
func TestAStatusInTheMiddleOfASecondReadingLetsNoLaterCommitPassAGap(t *testing.T) {
	r := newRig(t)
	first, pause, resume := r.commit(alice, 0, 1), r.status(alice, "deactivated"), r.status(alice, "")
	unread, last := r.commit(alice, 1, 2), r.commit(alice, 2, 3)
	r.stream(first)
	refusal := r.claim(model.ClaimRefusal, alice)
	refusal.HostSeq, refusal.Head.Rev = pause.HostSeq, 2
	b := r.batch(refusal)
	b.Mislaid = []int{0}
	r.must(Command{Batch: b})
	r.stream(last)
	r.resync(r.get(alice), 3)
	require.True(t, r.get(alice).Rereading)
	r.stream(pause, resume, unread)
	r.expect("alice 0>1", label(pause), label(resume), "alice 1>2", "alice 2>3")
}

func TestAStatusAtTheEndOfASecondReadingFollowsItsCommits(t *testing.T) {
	r := newStoresAway(t)
	r.tickFor(10 * time.Second)
	r.resync(r.get(alice), 4)
	r.comeBack()
	r.stream(r.status(alice, "deleted"))
	r.expect("alice 2>3 as sync", "alice 3>4", `alice status "deleted"`)
}
