package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts"
)

// stream submits claims of hostA with its cursor, under its present assignment.
func (r *rig) stream(claims ...model.Claim) {
	h, _ := r.Host(hostNames[hostA])
	batch := r.batch(claims...)
	for i := range batch.Claims {
		batch.Claims[i].Assignment = h.Assignment
	}
	batch.Progress = []model.HostProgress{{Host: hostA, Assignment: h.Assignment, Position: model.StreamPosition{Cursor: claims[len(claims)-1].HostSeq}}}
	r.must(Command{Batch: batch})
}

func (r *rig) cursor() int64 {
	h, _ := r.Host(hostNames[hostA])
	return h.Position.Cursor
}

// restart is a jump, and the new session after it.
func (r *rig) restart() {
	r.jumpTo(r.Summary().Bounds.Head + 1000)
	r.read = r.Summary().Bounds.Head
}

func TestAJumpDropsNoParkedCommitBeforeTheStoresHaveAnswered(t *testing.T) {
	r := newRig(t)
	r.stream(r.commit(alice, 0, 1), r.commit(alice, 2, 3), r.commit(alice, 3, 4))
	pinned := r.extent
	r.restart()
	r.stream(r.commit(alice, 1, 2))
	r.must(Command{Copies: &control.StoreReport{Node: node, Whole: []model.ExtentID{pinned}}})
	r.resync(r.get(alice), 4)
	r.expect("alice 1>2", "alice 2>3", "alice 3>4")
}

func TestParkedCommitsThatNoStoreHasAreReadAgain(t *testing.T) {
	for _, hostHasThem := range []bool{true, false} {
		r := newRig(t)
		first, parked := r.commit(alice, 0, 1), []model.Claim{r.commit(alice, 2, 3), r.commit(alice, 3, 4)}
		r.stream(first, parked[0], parked[1])
		r.restart()
		r.must(Command{Tick: &Tick{Elapsed: 10 * time.Second, Retention: time.Hour}})
		r.resync(r.get(alice), 4)
		r.expect()
		require.Equal(t, first.HostSeq, r.cursor())
		if hostHasThem {
			r.stream(parked...)
			r.resync(r.get(alice), 4)
			r.expect("alice 2>3 as sync", "alice 3>4")
		} else {
			r.now = r.ledger.At.Add(confirmTime)
			r.resync(r.get(alice), 4)
			r.expect("alice own sync 4")
		}
	}
}

func TestCommitsBeyondTheBoundAreReadAgain(t *testing.T) {
	r := newRig(t)
	r.stream(r.commit(alice, 0, 1), r.status(alice, "deactivated"))
	var claims []model.Claim
	for rev := range tid.TID(model.MaxParked + 2) {
		claims = append(claims, r.commit(alice, rev+1, rev+2))
	}
	r.stream(append(claims, r.status(alice, ""))...)
	r.feed()
	require.EqualValues(t, model.MaxParked, r.get(alice).Parked)
	last := claims[len(claims)-1].Head.Rev
	r.resync(r.get(alice), last)
	require.Equal(t, claims[0].HostSeq-1, r.cursor())
	r.stream(claims[:2]...)
	r.resync(r.get(alice), last)
	feed := r.feed()
	require.Len(t, feed, len(claims))
	require.Equal(t, []string{"alice 1>2", "alice 2>3", "alice 3>4"}, feed[:3])
}

func TestNeitherAnAnswerNorALookupDropsAParkedCommit(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 1, 2), r.commit(alice, 1, 3), r.commit(alice, 3, 4))
	r.resolve(alice, hostA, key1)
	for _, kind := range []model.FindingKind{model.InStep, model.HostRewound} {
		r.must(Command{Finding: &model.Finding{Kind: kind, Basis: r.get(alice).Basis()}})
	}
	r.resync(r.get(alice), 4)
	r.expect("alice 0>1", "alice 1>2", "alice 1>3 as sync", "alice 3>4")
}

func TestACommitThatBuildsOnAFutureRevIsReleased(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 100, 3), r.commit(alice, 3, 4))
	r.resync(r.get(alice), 4)
	r.expect("alice 0>1", "alice 100>3 as sync", "alice 3>4")
}

func TestAGapThatOutgrowsTheBoundDropsNoCommit(t *testing.T) {
	r := newRig(t)
	claims := []model.Claim{r.commit(alice, 0, 1)}
	for rev := range tid.TID(model.MaxParked + 2) {
		claims = append(claims, r.commit(alice, rev+2, rev+3))
	}
	r.submit(claims...)
	r.resync(r.get(alice), claims[len(claims)-1].Head.Rev)
	feed := r.feed()
	require.Len(t, feed, len(claims))
	require.Equal(t, []string{"alice 0>1", "alice 2>3 as sync", "alice 3>4"}, feed[:3])
}

func TestASecondReadingServesEveryAccountOfItsHost(t *testing.T) {
	r := newRig(t)
	claims := []model.Claim{r.commit(alice, 0, 1), r.commit(bob, 0, 1), r.commit(alice, 2, 3), r.commit(bob, 2, 3)}
	r.stream(claims...)
	r.restart()
	r.now = r.ledger.At.Add(confirmTime)
	r.must(Command{Tick: &Tick{Elapsed: 10 * time.Second, Retention: time.Hour}})
	resync := func() {
		r.resync(r.get(alice), 3)
		r.resync(r.get(bob), 3)
	}
	resync()
	r.stream(claims[2:]...)
	resync()
	r.expect("alice 2>3 as sync", "bob 2>3 as sync")
}

func TestParkedCommitsAreOutBeforeAnythingCanOvertakeThem(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	for rev := tid.TID(2); rev < 5; rev++ {
		const size = 1 << 20
		batch := r.batch(r.commit(alice, rev, rev+1))
		batch.Location.Length, r.offset = size, batch.Location.Offset+size
		r.must(Command{Batch: batch})
	}
	r.feed()
	r.submit(r.commit(alice, 1, 2), r.status(alice, "deleted"))
	feed := r.feed()
	require.Len(t, feed, 5)
	require.Equal(t, `alice status "deleted"`, feed[4])
	require.Equal(t, head(5), r.get(alice).Head)
}

func TestAHostsOwnEventsDoNotOvertakeWhatAResyncIsLettingOut(t *testing.T) {
	for _, kind := range []model.ClaimKind{model.ClaimAccount, model.ClaimSync} {
		r := newRig(t)
		r.submit(r.commit(alice, 0, 1))
		const last = 2 * accounts.ReleaseStep
		for rev := tid.TID(3); rev <= last; rev++ {
			r.submit(r.commit(alice, rev-1, rev))
		}
		r.feed()
		require.Positive(t, r.must(Command{Finding: &model.Finding{Kind: model.Resynced, Basis: r.get(alice).Basis(), Head: head(last)}}).More)
		next := r.status(alice, "deleted")
		if kind == model.ClaimSync {
			next = r.commit(alice, 0, last+1)
			next.Kind = kind
		}
		r.submit(next)
		require.Len(t, r.feed(), last-2+1, "every parked commit, and then the event")
	}
}

func TestAHostsSyncPassesNoParkedCommit(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 2, 3), r.commit(alice, 3, 4), r.commit(alice, 5, 6), r.sync(alice, 8), r.commit(alice, 8, 9))
	r.expect("alice 0>1", "alice 2>3 as sync", "alice 3>4", "alice 5>6 as sync", "alice sync 8", "alice 8>9")
}

func TestAParkedCommitGetsNoSeqWhileItsStoresAreDown(t *testing.T) {
	const store = node + 1
	for name, hostHasIt := range map[string]bool{"its host brings it again": true, "its stores return": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			setStore := func(down bool) {
				r.must(Command{SetNodes: []model.Node{{ID: node, Roles: model.AllRoles}, {ID: store, Roles: model.AllRoles, Down: down}}})
			}
			setStore(false)
			r.stream(r.commit(alice, 0, 1))
			r.extent, r.offset = r.must(Command{OpenExtent: &OpenExtent{Node: node, Session: r.session, Stores: []model.NodeID{store}}}).Extent.ID, 0
			parked := r.commit(alice, 2, 3)
			r.stream(parked)
			r.nextExtent()
			setStore(true)
			r.stream(r.commit(alice, 1, 2), r.sync(alice, 5))
			for range 2 {
				r.resync(r.get(alice), 5)
			}
			r.expect("alice 0>1", "alice 1>2")
			require.Equal(t, parked.HostSeq-1, r.cursor())
			if hostHasIt {
				r.stream(parked)
			} else {
				setStore(false)
			}
			r.resync(r.get(alice), 5)
			r.expect("alice 2>3", "alice sync 5")
		})
	}
}

func TestAParkedCommitCountsAsItsOwnSizeAndNotItsBatchs(t *testing.T) {
	r := newRig(t)
	batch := r.batch(r.commit(alice, 0, 1), r.commit(alice, 2, 3), r.commit(alice, 3, 4), r.commit(alice, 4, 5), r.commit(alice, 5, 6))
	batch.Location.Length, batch.Sizes = 1<<20, []uint16{5, 5, 5, 900, 5}
	r.must(Command{Batch: batch})
	step := r.must(Command{Finding: &model.Finding{Kind: model.Resynced, Basis: r.get(alice).Basis(), Head: head(6)}})
	require.Equal(t, 910<<10, step.More)
	require.Equal(t, head(5), step.Account.Head)
}

func TestAFirstCommitPassesNoParkedOne(t *testing.T) {
	r := newRig(t)
	disputed := r.batch(r.commit(alice, 0, 1))
	disputed.Disputed = []int{0}
	r.must(Command{Batch: disputed})
	r.submit(r.commit(alice, 1, 2))
	r.expect("alice 0>1", "alice 1>2")
}

func TestAnExportDropsNoForkThatIsNewerThanItself(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 1, 2), r.commit(alice, 3, 4))
	basis := r.get(alice)
	r.submit(r.commit(alice, 1, 9))
	r.resync(basis, 4)
	r.resync(r.get(alice), 9)
	require.Contains(t, r.feed(), "alice 1>9 as sync")
}

func TestADeadBranchWithAHigherRevHidesNoParkedCommitFromAResync(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 2, 9), r.commit(alice, 3, 4), r.commit(alice, 4, 5))
	r.resync(r.get(alice), 5)
	r.expect("alice 0>1", "alice 3>4 as sync", "alice 4>5")
}

func TestAnExportFromBeforeARewindDropsNoCommitFromAfterIt(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 2, 4), r.commit(alice, 8, 9))
	basis := r.get(alice)
	r.submit(r.commit(alice, 3, 5), r.commit(alice, 5, 6))
	r.resync(basis, 4)
	r.resync(r.get(alice), 6)
	require.Contains(t, r.feed(), "alice 3>5 as sync")
}

// Its host's calls have failed, so the parked commits go out with no word of its head.
func TestAResyncWithNoExportForgetsNoLaterCommit(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 2, 3))
	r.moderate(control.TakeDownAccount, alice, false)
	r.submit(r.commit(alice, 3, 4))
	r.moderate(control.TakeDownAccount, alice, true)
	for more := true; more; {
		more = r.conclude(model.Finding{Kind: model.Resynced, Basis: r.get(alice).Basis(), Head: model.Head{Rev: 3}}).More > 0
	}
	require.Contains(t, r.feed(), "alice 2>3 as sync")
	require.Equal(t, []string{alice}, r.markedOn(hostA))
}
