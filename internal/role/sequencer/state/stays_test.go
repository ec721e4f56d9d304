package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestCommitsInDoubtOutlastChangesInARow(t *testing.T) {
	for name, third := range map[string]model.HostID{"and a new key": hostB, "and a return": hostA} {
		t.Run(name, func(t *testing.T) {
			eachArrival(t, func(_ *testing.T, r *rig) {
				first, second := r.commit(alice, minute(0), minute(61)), from(hostB, r.commit(alice, minute(61), minute(62)))
				r.submit(first)
				r.resolve(alice, hostB, key1)
				r.submit(second)
				r.resolve(alice, third, key2)
				last := from(third, r.commit(alice, minute(62), minute(63)))
				last.Key = key2
				r.submit(last)
				r.expect()
				r.check(minute(63))
				r.expect(label(first), "alice own identity", label(second), "alice own identity", label(last))
			})
		})
	}
}

// Its successor names no parent, and a head has led to that.
func TestALateCommitBeginsNoNewDoubtAtAHostThatGivesNoSince(t *testing.T) {
	eachArrival(t, func(_ *testing.T, r *rig) {
		r.submit(r.commit(alice, minute(0), minute(61)))
		r.check(minute(61))
		r.feed()
		next := r.commit(alice, minute(62), minute(63))
		next.Since = 0
		r.submit(next)
		r.named(r.get(alice), minute(63))
		late, last := r.commit(alice, minute(61), minute(62)), r.commit(alice, minute(63), minute(64))
		r.submit(late, last)
		r.expect(label(late), label(next), label(last))
	})
}

func TestACommitThatIsReadAgainPutsNoAccountInDoubtThatHasNeverMoved(t *testing.T) {
	r := newRig(t)
	readAgain, first := r.commit(alice, minute(0), minute(1)), r.commit(alice, 0, minute(0))
	r.submit(first)
	b := r.batch(readAgain)
	b.Early = []int{0}
	r.must(Command{Batch: b})
	r.expect(label(first), label(readAgain))
}

// The stray is mislaid, so no head disowns it, and the doubt ends before its host is read again.
func TestASecondReadingBringsNoStrayBackAfterTheDoubtHasEnded(t *testing.T) {
	for _, epochs := range []uint32{0, 1} {
		r := newcomer(t)
		r.stream(r.commit(alice, 0, minute(0)))
		r.check(minute(0))
		stray := r.commit(alice, minute(0), minute(4))
		b := r.batch(model.Claim{Kind: model.ClaimRefusal, DID: alice, Host: hostA, Assignment: 1, HostSeq: stray.HostSeq, Head: model.Head{Rev: stray.Head.Rev}})
		b.Mislaid = []int{0}
		r.must(Command{Batch: b})
		for n := range 2 {
			r.stream(r.commit(alice, minute(n), minute(n+1)))
			r.named(r.get(alice), minute(n+1))
		}
		require.False(t, r.get(alice).Returned)
		require.Equal(t, minute(2), r.get(alice).Head.Rev)
		r.stream(r.commit(alice, minute(3), minute(5)))
		r.resync(r.get(alice), minute(5))
		require.True(t, r.get(alice).Rereading)
		stray.Epoch += epochs
		r.stream(stray)
		r.check(minute(5))
		require.NotContains(t, r.feed(), label(stray)+" as sync")
		require.Equal(t, minute(5), r.get(alice).Head.Rev)
	}
}
