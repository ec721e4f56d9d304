package state

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// failUnkept refuses a commit of alice's for her present key, as ingest does when it has no room for her.
func (r *rig) failUnkept(c model.Claim, shelved bool) {
	b := r.batch(model.Claim{Kind: model.ClaimRefusal, DID: alice, Host: hostA, Assignment: r.assignment(), HostSeq: c.HostSeq, Key: key1, Head: model.Head{Rev: c.Head.Rev}})
	if b.Mislaid = []int{0}; shelved {
		b.Shelved = []model.Shelved{{DID: alice, Host: hostA, Assignment: r.assignment(), Seq: c.HostSeq, Rev: c.Head.Rev, KiB: 5}}
	}
	r.must(Command{Batch: b})
}

func TestAStatusHasAShelvedCommitThatFailedRecalledWithNoCheck(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	late, takedown := r.commit(alice, 1, 2), r.status(alice, "takendown")
	r.failUnkept(late, true)
	r.submit(takedown)
	r.expect("alice 0>1")
	h, _ := r.Host(hostNames[hostA])
	run := r.SetAside(&h)[0]
	require.Equal(t, []int64{late.HostSeq, takedown.HostSeq}, []int64{run.From, run.Through})
	r.endRun(math.MaxUint64, takedown)
	r.expect(label(takedown))
}

func TestAStatusSetsItsHostBackOnceForAFailedCommitThatFoundNoShelf(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	late, takedown := r.commit(alice, 1, 2), r.status(alice, "takendown")
	r.failUnkept(late, false)
	r.reach(50)
	r.tickFor(time.Second)
	require.EqualValues(t, 50, r.cursor(), "the commit alone would fail again")
	r.submit(takedown)
	r.tickFor(time.Second)
	r.expect("alice 0>1")
	require.Equal(t, late.HostSeq-1, r.cursor())

	r.failUnkept(late, false)
	takedown.Assignment = r.assignment()
	r.submit(takedown)
	r.expect(label(takedown))
}
