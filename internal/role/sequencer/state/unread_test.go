package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestACommitThatTheDirectoryOvertookIsSetAsideThoughItsReceiptIsLost(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"a move":    func(r *rig) { r.resolve(alice, hostB, key1) },
		"a new key": func(r *rig) { r.resolve(alice, hostA, key2) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			b := r.batch(r.commit(alice, 0, 1), r.commit(bob, 0, 1), r.commit(alice, 1, 2))
			change(r)
			first := r.must(Command{Batch: b}).Receipt
			require.Len(t, first.Refused, 2)
			require.Equal(t, first, r.must(Command{Batch: b}).Receipt)
			runs := r.SetAside(&model.Host{ID: hostA, Name: hostNames[hostA]})
			require.Len(t, runs, 1)
			require.Equal(t, []int64{1, 3}, []int64{runs[0].From, runs[0].Through})
		})
	}
}

func TestABatchFromBeforeAReceiptErasesNoCommitThatWasOvertaken(t *testing.T) {
	r := newRig(t)
	overtaken := r.batch(r.commit(alice, 0, 1))
	r.resolve(alice, hostB, key1)
	r.must(Command{Batch: overtaken})
	for _, receipted := range []uint64{0, 1} {
		b := r.batch(r.claim(model.ClaimIdentity, bob))
		b.SetAside, b.Unreceipted = []model.AsideChange{{Host: hostA, Assignment: 1, SetAside: model.SetAside{DID: alice}}}, overtaken.Number+receipted
		r.must(Command{Batch: b})
		require.Len(t, r.SetAside(&model.Host{ID: hostA, Name: hostNames[hostA]}), int(1-receipted))
	}
}

func TestAHostIsReadAgainOnceForACommitThatIngestCouldNotKeep(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*rig)
		again     bool
	}{
		"its stream goes on": {func(*rig) {}, true},
		"a frame is missed":  {func(r *rig) { r.advance(model.StreamPosition{Epoch: 1, Cursor: 60}) }, true},
		"it is reset":        {func(r *rig) { r.advance(model.StreamPosition{Epoch: 1, Cursor: 1}) }, false},
		"a backlog is dropped": {func(r *rig) {
			r.must(Command{Drop: &control.Drop{Host: hostNames[hostA], Through: 70}})
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.submit(r.commit(alice, 0, 1))
			refusal := r.claim(model.ClaimRefusal, alice)
			mislay := func() {
				b := r.batch(refusal)
				b.Mislaid = []int{0}
				r.must(Command{Batch: b})
			}
			mislay()
			r.advance(model.StreamPosition{Cursor: 50})
			if c.meanwhile(r); c.again {
				r.resync(r.get(alice), 2)
				h, _ := r.Host(hostNames[hostA])
				require.Equal(t, refusal.HostSeq-1, h.Position.Cursor)
				require.EqualValues(t, 1, r.get(alice).Head.Rev)
				refusal.Assignment = h.Assignment
				mislay()
			}
			r.resync(r.get(alice), 2)
			r.expect("alice 0>1", "alice own sync 2")
		})
	}
}

// A large host's other accounts would wait while it is read again.
func TestOnlyASmallHostIsReadAgainHoweverFarBackThatIs(t *testing.T) {
	const far = 200_000
	resynced := func(t *testing.T, neighbours int) *rig {
		r := newRig(t)
		for i := range neighbours {
			did := fmt.Sprintf("did:web:n%d.example", i)
			r.resolve(did, hostA, key1)
			r.submit(r.commit(did, 0, 1))
		}
		r.submit(r.commit(alice, 0, 1))
		b := r.batch(r.claim(model.ClaimRefusal, alice))
		b.Mislaid = []int{0}
		r.must(Command{Batch: b})
		r.advance(model.StreamPosition{Cursor: far})
		r.feed()
		r.resync(r.get(alice), 2)
		return r
	}
	t.Run("a small host", func(t *testing.T) {
		r := resynced(t, 1)
		r.expect()
		require.EqualValues(t, 1, r.get(alice).Head.Rev)
		require.Less(t, r.cursor(), int64(far))
	})
	t.Run("a large host", func(t *testing.T) {
		r := resynced(t, 1000)
		r.expect("alice own sync 2")
		require.EqualValues(t, 2, r.get(alice).Head.Rev)
		require.EqualValues(t, far, r.cursor())
	})
}

func TestNoHostIsReadAgainAcrossADropFromBeforeTheUpgrade(t *testing.T) {
	r := newRigAt(t, model.Version6)
	r.submit(r.commit(alice, 0, 1))
	refusal := r.claim(model.ClaimRefusal, alice)
	r.must(Command{Drop: &control.Drop{Host: hostNames[hostA], Through: 70}})
	r.must(Command{Upgrade: model.Version7})
	h, _ := r.Host(hostNames[hostA])
	refusal.Assignment = h.Assignment
	b := r.batch(refusal)
	b.Mislaid = []int{0}
	r.must(Command{Batch: b})
	r.resync(r.get(alice), 2)
	h, _ = r.Host(hostNames[hostA])
	require.EqualValues(t, 70, h.Position.Cursor)
}

// The account's later events were dropped, and its host has since shown it as inactive, and so with no head.
func TestACommitThatIsReadAgainDoesNotShowItsAccountAsInStep(t *testing.T) {
	r := newRig(t)
	setAside := r.commit(alice, 0, 1)
	r.stream(r.claim(model.ClaimRefusal, alice))
	r.conclude(model.Finding{Kind: model.InStep, Basis: r.get(alice).Basis()})
	require.Empty(t, r.markedOn(hostA))
	r.submit(setAside)
	r.expect("alice 0>1")
	require.Equal(t, []string{alice}, r.markedOn(hostA))
}
