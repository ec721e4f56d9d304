package state

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// shelve stores the frames of commits, and refuses them as ingest does when it has no room for their account.
func (r *rig) shelve(kib uint16, commits ...model.Claim) {
	b := r.batch()
	for i, c := range commits {
		b.Shelved = append(b.Shelved, model.Shelved{DID: c.DID, Host: hostA, Assignment: r.assignment(), Seq: c.HostSeq, Rev: c.Head.Rev, KiB: kib})
		refusal := model.Claim{Kind: model.ClaimRefusal, DID: c.DID, Host: hostA, Assignment: r.assignment(), HostSeq: c.HostSeq, Head: model.Head{Rev: c.Head.Rev}}
		b.Claims, b.Mislaid = append(b.Claims, refusal), append(b.Mislaid, i)
	}
	r.must(Command{Batch: b})
}

// endRun submits claims as a reader that has heard of some recalls, and has nothing more of alice's.
func (r *rig) endRun(recalled uint64, claims ...model.Claim) {
	b := r.batch(claims...)
	b.SetAside = []model.AsideChange{{Host: hostA, Assignment: 1, SetAside: model.SetAside{DID: alice}, Recalled: recalled}}
	r.must(Command{Batch: b})
}

func (r *rig) shelved(did string) (seqs []int64) {
	page, err := r.Shelf(&control.ShelfRequest{Host: hostA, Runs: []model.SetAside{{DID: did, From: 1, Through: r.hostSeq}}})
	require.NoError(r.t, err)
	for _, f := range page.Frames {
		seqs = append(seqs, f.Seq)
	}
	return seqs
}

func TestALargeHostsShelvedCommitComesBackHoweverFarBackItIs(t *testing.T) {
	const far = 200_000
	r := newRig(t)
	for i := range 1000 {
		did := fmt.Sprintf("did:web:n%d.example", i)
		r.resolve(did, hostA, key1)
		r.submit(r.commit(did, 0, 1))
	}
	r.submit(r.commit(alice, 0, 1))
	late := r.commit(alice, 1, 2)
	r.shelve(5, late)
	r.reach(far)
	r.feed()
	r.resync(r.get(alice), 2)
	r.expect()
	require.EqualValues(t, far, r.cursor())
	h, _ := r.Host(hostNames[hostA])
	require.EqualValues(t, 1, h.Assignment, "its reader goes on")
	require.True(t, r.SetAside(&h)[0].Has(late.HostSeq))

	r.endRun(0)
	require.Len(t, r.SetAside(&h), 1, "the reader had not heard")
	r.endRun(math.MaxUint64, late)
	r.expect("alice 1>2")
	require.Empty(t, r.shelved(alice))
	require.Zero(t, r.storage.Row(r.extent).Shelved)
}

func TestAHostIsSetBackIfItsShelfLacksACommitOrHasFailed(t *testing.T) {
	for name, failed := range map[string]bool{"it lacks one": false, "it has failed": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.submit(r.commit(alice, 0, 1))
			first, lacking := r.commit(alice, 1, 2), r.claim(model.ClaimRefusal, alice)
			r.shelve(5, first)
			if r.reach(50); failed {
				r.resync(r.get(alice), 3)
				r.endRun(math.MaxUint64)
				lacking.HostSeq, lacking.Since = first.HostSeq, 2
			}
			b := r.batch(lacking)
			b.Mislaid = []int{0}
			r.must(Command{Batch: b})
			r.resync(r.get(alice), 3)
			require.Equal(t, first.HostSeq-1, r.cursor())
		})
	}
}

func TestAStatusStaysBehindCommitsThatAreBeingRecalled(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	late := r.commit(alice, 1, 2)
	r.shelve(5, late)
	next, pause := r.commit(alice, 2, 3), r.status(alice, "deactivated")
	r.submit(next, pause)
	r.expect("alice 0>1")
	require.Equal(t, []int64{late.HostSeq, pause.HostSeq}, r.shelved(alice))
	r.endRun(math.MaxUint64, late, pause)
	r.expect("alice 1>2", "alice 2>3", label(pause))
}

func TestAnUnknownAccountsCommitThatFoundNoShelfIsReadAgainOrGetsASync(t *testing.T) {
	const late = "did:plc:late"
	r := newRig(t)
	refusal := r.claim(model.ClaimRefusal, late)
	refusal.Head.Rev = 1
	b := r.batch(refusal)
	b.Mislaid = []int{0}
	r.must(Command{Batch: b})
	r.resolve(late, hostA, key1)
	r.stream(r.commit(late, 1, 2))
	r.resync(r.get(late), 2)
	require.Equal(t, refusal.HostSeq-1, r.cursor())
	r.resync(r.get(late), 2)
	r.expect("late 1>2 as sync")
}

func TestAShelfIsFullUntilItsFramesExpire(t *testing.T) {
	r := newRig(t)
	isFull := func() bool {
		h, _ := r.Host(hostNames[hostA])
		return h.ShelfIsFull
	}
	const unknown = "did:plc:unknown"
	for range 256 {
		require.False(t, isFull())
		r.shelve(1024, r.commit(unknown, 0, 1))
	}
	r.tickFor(model.ReplayWindow)
	require.True(t, isFull())
	r.tickFor(time.Hour)
	require.False(t, isFull())
	require.Empty(t, r.shelved(unknown))
}

func TestNoFrameIsShelvedAfterARedaction(t *testing.T) {
	r := newRig(t)
	r.shelve(5, r.commit(alice, 0, 1), r.commit(bob, 0, 1))
	r.must(Command{Redact: &model.Redaction{DIDs: []string{alice}}})
	r.shelve(5, r.commit(alice, 1, 2))
	require.Empty(t, r.shelved(alice))
	require.Len(t, r.shelved(bob), 1)
	require.Equal(t, 1, r.storage.Row(r.extent).Pins)
}
