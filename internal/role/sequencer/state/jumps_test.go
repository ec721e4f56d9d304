package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (r *rig) jumpTo(next model.Seq) {
	r.must(Command{FirstSeq: next})
	r.session, r.batches = r.must(Command{BeginSession: new(node)}).Session, 0
	r.nextExtent()
}

func TestJumpsOnlyGoForwardAndAreKeptUntilTheyExpire(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.jumpTo(500)
	r.jumpTo(1000)
	r.jumpTo(10)
	require.GreaterOrEqual(t, r.extent, model.ExtentID(1000), "stores may hold extents that a state from a backup has not issued")
	r.submit(r.commit(alice, 1, 2))
	bounds, records, _, err := r.Order(1, 10)
	require.NoError(t, err)
	require.EqualValues(t, 1000, records[0].First)
	now := start.UnixMicro()
	require.Equal(t, []model.Jump{
		{After: 1, Next: 500, FromMicros: now + model.OpSpacing*event.MaxOps, UntilMicros: now},
		{After: 499, Next: 1000, FromMicros: now + model.OpSpacing*event.MaxOps, UntilMicros: now},
	}, bounds.Jumps)
	require.NoError(t, bounds.CheckNext(1, 1000))
	for cursor, want := range map[model.Seq]bool{1: false, 2: true, 499: false, 500: true, 999: false} {
		_, stranded := bounds.Stranding(cursor)
		require.Equal(t, want, stranded, "cursor %d; 499 was the head for a while", cursor)
	}

	r.must(Command{Tick: &Tick{Trim: 1}})
	require.Len(t, r.Summary().Bounds.Jumps, 2)
	r.must(Command{Tick: &Tick{Trim: 1000}})
	require.Empty(t, r.Summary().Bounds.Jumps)
}

func TestAfterAJumpOnlyParkedCommitsThatAStoreStillHasAreReleased(t *testing.T) {
	for _, held := range []bool{true, false} {
		r := newRig(t)
		r.submit(r.commit(alice, 0, 1), r.commit(alice, 2, 3))
		pinned := r.extent
		r.jumpTo(1000)
		if held {
			r.must(Command{Copies: &control.StoreReport{Node: node, Whole: []model.ExtentID{pinned}}})
		}
		r.submit(r.commit(alice, 1, 2))
		require.Equal(t, held, r.Summary().Bounds.Head == 1001)
	}
}

func TestAJumpEndsSessionsOnlyAfterTheUpgrade(t *testing.T) {
	for version, want := range map[model.ClusterVersion]error{model.Version1: nil, model.Version2: control.ErrSessionOver} {
		r := newRigAt(t, version)
		r.must(Command{FirstSeq: 1000})
		require.Equal(t, want, r.do(Command{Batch: r.batch(r.commit(alice, 0, 1))}).Err)
	}
}

func TestAnUpgradeGivesAllVotersTheLeadersJumps(t *testing.T) {
	r := newRigAt(t, model.Version1)
	r.jumpTo(1000)
	known := []model.Jump{{After: 0, Next: 20}}
	r.must(Command{Upgrade: model.Version2, Jumps: known})
	bounds := r.Summary().Bounds
	require.Equal(t, known, bounds.Jumps)
	require.EqualValues(t, 999, bounds.Unrecorded)
}

func TestAnUnknownCommandOrFieldStopsTheVoter(t *testing.T) {
	type object = map[string]any
	for _, command := range []object{{"Rebalance": true}, {"Tick": object{"Elapsed": 1, "Drift": 2}}} {
		r := newRig(t)
		before := r.Applied()
		err := r.Apply([]consensus.Entry{{Index: before + 1, Data: append([]byte{1}, codec.Marshal(command)...)}})
		require.ErrorContains(t, err, "a command that this program cannot apply")
		require.Equal(t, before, r.Applied())
	}
}

func TestAfterAJumpAResyncWaitsForTheStoresToConfirmParkedCommits(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		r := newRig(t)
		r.submit(r.commit(alice, 0, 1), r.commit(alice, 2, 3), r.commit(alice, 3, 4))
		pinned := r.extent
		r.jumpTo(1000)
		r.resync(r.get(alice), 4)
		require.EqualValues(t, 1, r.get(alice).Head.Rev)
		require.EqualValues(t, 2, r.get(alice).Parked)
		if confirmed {
			r.must(Command{Copies: &control.StoreReport{Node: node, Whole: []model.ExtentID{pinned}}})
		} else {
			r.now = r.ledger.At.Add(confirmTime)
		}
		r.read = r.Summary().Bounds.Head
		r.resync(r.get(alice), 4)
		if confirmed {
			r.expect("alice 2>3 as sync", "alice 3>4")
		} else {
			require.True(t, r.get(alice).Rereading, "its host is asked for them first")
			r.resync(r.get(alice), 4)
			r.expect("alice own sync 4")
		}
	}
}

func TestOnlyTheNewestJumpsAreListed(t *testing.T) {
	r := newRig(t)
	for i := range model.Seq(model.MaxJumps + 2) {
		r.must(Command{FirstSeq: 100 * (i + 1)})
	}
	bounds := r.Summary().Bounds
	require.Len(t, bounds.Jumps, model.MaxJumps)
	require.Equal(t, bounds.Jumps[0].After, bounds.Unrecorded)
	require.NoError(t, bounds.CheckNext(0, bounds.Head+1), "the others are no hole in the order")
}
