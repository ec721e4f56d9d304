package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/cluster/model"
)

// mislayAfterACommit returns the seq of a commit that ingest could not set aside, and that may have failed with a key.
func (r *rig) mislayAfterACommit(did string, badKey sig.Key) int64 {
	r.stream(r.commit(did, 0, 1))
	refusal := r.claim(model.ClaimRefusal, did)
	refusal.Key, refusal.Assignment = badKey, r.assignment()
	b := r.batch(refusal)
	b.Mislaid = []int{0}
	r.must(Command{Batch: b})
	r.reach(r.hostSeq)
	return refusal.HostSeq
}

func (r *rig) assignment() uint32 {
	h, _ := r.Host(hostNames[hostA])
	return h.Assignment
}

func (r *rig) reach(cursor int64) {
	b := r.batch()
	b.Progress = []model.HostProgress{{Host: hostA, Assignment: r.assignment(), Position: model.StreamPosition{Cursor: cursor}}}
	r.must(Command{Batch: b})
}

func TestAHostIsNotReadAgainForACommitThatMustFailAgain(t *testing.T) {
	r := newRig(t)
	r.mislayAfterACommit(alice, key1)
	seq := r.mislayAfterACommit(bob, key1)
	r.resync(r.get(alice), 2)
	r.expect("alice 0>1", "bob 0>1", "alice own sync 2")
	require.Equal(t, seq, r.cursor())

	r.resolve(bob, hostA, key2)
	r.resync(r.get(bob), 2)
	require.Equal(t, seq-1, r.cursor(), "another key may bear it out")
}

func TestOneReadingServesAllWhoAskedDuringTheRest(t *testing.T) {
	r := newRig(t)
	dids, seqs := make([]string, 5000), make([]int64, 5000) // more than a tick serves
	for i := range dids {
		dids[i] = fmt.Sprintf("did:plc:%04d", len(dids)-i)
		r.resolve(dids[i], hostA, key1)
		seqs[i] = r.mislayAfterACommit(dids[i], sig.Key{})
	}
	end, last := r.cursor(), len(dids)-1
	r.feed()
	r.resync(r.get(dids[last]), 2)
	require.Equal(t, seqs[last]-1, r.cursor())
	r.tickFor(20 * time.Second)
	r.reach(end)

	assignment := r.assignment()
	for _, did := range dids[:last] {
		r.resync(r.get(did), 2)
	}
	require.Equal(t, dids[last:], r.markedOn(hostA))
	r.tickFor(39 * time.Second)
	require.Equal(t, assignment, r.assignment(), "it rests for twice the time of the reading")
	for range 3 {
		r.tickFor(time.Second)
	}
	require.Equal(t, seqs[0]-1, r.cursor())
	r.expect()

	assignment = r.assignment()
	r.reach(end)
	for _, did := range dids {
		r.resync(r.get(did), 2)
	}
	require.Len(t, r.feed(), len(dids), "each has had its reading")
	require.Equal(t, assignment, r.assignment())
}
