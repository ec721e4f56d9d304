package state

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/entry"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (r *rig) piece(index uint32, basis tid.TID, rows uint8) *model.Batch {
	b := r.batch()
	b.Piece = model.Piece{DID: alice, Entry: 1, Index: index, Basis: head(basis), Rows: rows}
	return b
}

// seqsFor returns how many seqs a command gives out.
func (r *rig) seqsFor(c Command) model.Seq {
	before := r.Summary().Head
	r.must(c)
	return r.Summary().Head - before
}

func (r *rig) debtors(host model.HostID) []string {
	dids, err := r.Debtors(&control.AccountsOfHost{Host: host})
	require.NoError(r.t, err)
	return dids
}

func TestAPieceGetsOneSeqAndOnlyAtItsBasis(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.sync(alice, 2))
	opening := r.piece(0, 2, 0)
	assert.EqualValues(t, 1, r.seqsFor(Command{Batch: opening}))
	assert.Equal(t, &model.Debtor{Debt: model.Debt{Cause: 2, Entry: 1, Next: 1, Missed: true}, Head: head(2)}, r.must(Command{Batch: opening}).Receipt.Debtor, "a new leader is asked again")

	r.submit(r.commit(alice, 2, 3))
	assert.Zero(t, r.seqsFor(Command{Batch: r.piece(1, 2, 200)}))
	assert.Zero(t, r.seqsFor(Command{Batch: r.piece(1, 4, 200)}))
	last, micros := r.piece(1, 3, 200), r.Summary().NextMicros
	last.Piece.Last = true
	assert.EqualValues(t, 1, r.seqsFor(Command{Batch: last}))
	assert.EqualValues(t, 200*model.OpSpacing, r.Summary().NextMicros-micros)
	assert.Empty(t, r.Indebted(node))
	assert.Zero(t, r.seqsFor(Command{Tick: &Tick{Elapsed: 2 * entry.Patience}}))
}

func TestADebtFollowsItsAccountAndIsToldOnce(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.sync(alice, 2), r.commit(bob, 0, 1))
	assert.Equal(t, []string{alice}, r.debtors(hostA))
	tick := Command{Tick: &Tick{Elapsed: entry.Patience}}
	assert.EqualValues(t, 1, r.seqsFor(tick))
	assert.Zero(t, r.seqsFor(tick)+r.seqsFor(tick))

	r.resolve(alice, hostB, key1)
	r.must(tick)
	require.NoError(t, r.flush())
	require.NoError(t, r.load())
	assert.Equal(t, []model.HostID{hostB}, r.Indebted(node))
	assert.Equal(t, [][]string{nil, {alice}}, [][]string{r.debtors(hostA), r.debtors(hostB)})

	r.pauseForGood()
	assert.Zero(t, r.DebtCount())
}

func TestALongEntryIsUnderWayWhileItMoves(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.sync(alice, 2))
	for index := range uint32(17) {
		assert.Equal(t, map[model.HostID]bool{hostA: false}, r.Sending())
		r.must(Command{Batch: r.piece(index, 2, 1)})
	}
	assert.Equal(t, map[model.HostID]bool{hostA: true}, r.Sending())
	for range 12 {
		r.must(Command{Tick: &Tick{Elapsed: entry.Patience}})
	}
	assert.Equal(t, map[model.HostID]bool{hostA: false}, r.Sending())
}

func TestNoDebtArisesBeforeVersion6(t *testing.T) {
	r := newRigAt(t, model.Version5)
	r.submit(r.commit(alice, 0, 1), r.sync(alice, 2))
	assert.Zero(t, r.DebtCount())
}
