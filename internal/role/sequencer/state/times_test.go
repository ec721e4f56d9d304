package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// times returns every event's time, from records that have been through their encoding.
func (r *rig) times() (times []int64) {
	bounds, records, _, err := r.Order(0, 1<<20)
	require.NoError(r.t, err)
	var decoded []model.OrderRecord
	require.NoError(r.t, codec.Unmarshal(codec.Marshal(records), &decoded))
	for _, record := range decoded {
		for _, micros := range record.Times(bounds.Dating) {
			times = append(times, micros)
		}
	}
	return times
}

func TestEachOpHasItsOwnTimeAndNoneIsAnothersPlusOne(t *testing.T) {
	for version, step := range map[model.ClusterVersion]int64{model.Version5: 1, model.Version6: model.OpSpacing} {
		requireOpsApart(t, newRigAt(t, version), step)
	}
}

func TestOpsAreSpacedFromTheUpgradeOn(t *testing.T) {
	r := newRigAt(t, model.Version5)
	submit := func(claims ...model.Claim) {
		batch := r.batch(claims...)
		batch.Ops = []byte{1, 1}
		r.must(Command{At: start, Batch: batch})
	}
	submit(r.commit(alice, 0, 1), r.commit(alice, 1, 2))
	r.must(Command{At: start, Upgrade: model.Version6})
	submit(r.commit(alice, 2, 3), r.commit(alice, 3, 4))
	first := start.UnixMicro()
	require.Equal(t, []int64{first, first + 1, first + 3, first + 5}, r.times())
}

func requireOpsApart(t *testing.T, r *rig, step int64) {
	submit := func(at time.Time, ops []byte, claims ...model.Claim) {
		batch := r.batch(claims...)
		batch.Ops = ops
		r.must(Command{At: at, Batch: batch})
	}
	submit(start, []byte{0, 200, 7, 1}, r.commit(alice, 0, 1), r.commit(alice, 1, 2), r.commit(alice, 3, 4), r.commit(bob, 0, 1))
	submit(start.Add(-time.Hour), []byte{3}, r.commit(alice, 2, 3)) // it releases the commit of 7 ops
	submit(start, nil, r.commit(bob, 1, 2), r.commit(bob, 2, 3))
	submit(start.Add(time.Second), []byte{1}, r.commit(bob, 3, 4))
	var want []int64
	for _, offset := range []int64{0, 1, 201, 202, 205, 212, 212 + event.MaxOps, 1e6 / step} {
		want = append(want, start.UnixMicro()+step*offset)
	}
	require.Equal(t, want, r.times())
}

func TestEventsOfVersion1AreDatedAtTheUpgrade(t *testing.T) {
	r := newRigAt(t, model.Version1)
	r.must(Command{SetNodes: []model.Node{{ID: node, Roles: model.AllRoles, Retention: time.Hour}}})
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 1, 2))
	r.must(Command{Tick: &Tick{Elapsed: 2 * time.Second}})
	require.Equal(t, []int64{0, 0}, r.times())
	_, records, _, _ := r.Order(0, 1)
	require.EqualValues(t, 0x86, codec.Marshal(records[0])[0], "the first release reads an array of six")

	r.must(Command{At: start, Upgrade: model.Version2})
	r.must(Command{At: start.Add(-time.Minute), Batch: r.batch(r.commit(alice, 2, 3))})
	require.Equal(t, []int64{start.UnixMicro() - 2e6, start.UnixMicro() - 1e6, start.UnixMicro()}, r.times())
}

func TestJumpsOfVersion1TakeNoTime(t *testing.T) {
	r := newRigAt(t, model.Version1)
	r.must(Command{SetNodes: []model.Node{{ID: node, Roles: model.AllRoles, Retention: time.Hour}}})
	restored := start.Add(-time.Minute).UnixMicro()
	r.submit(r.commit(alice, 0, 1))
	r.jumpTo(restored)
	r.submit(r.commit(alice, 1, 2))
	r.jumpTo(restored + 20e6)
	r.submit(r.commit(alice, 2, 3))
	r.jumpTo(restored + 40e6)
	r.must(Command{Tick: &Tick{Elapsed: 3 * time.Second}})
	gaps, err := r.Gaps()
	require.NoError(t, err)
	r.must(Command{At: start, Upgrade: model.Version2, Gaps: gaps})
	require.Equal(t, []int64{start.UnixMicro() - 3e6, start.UnixMicro() - 2e6, start.UnixMicro() - 1e6}, r.times())
}

func TestAJumpWithinAChunkTakesLittleTime(t *testing.T) {
	r := newRigAt(t, model.Version1)
	restored := start.Add(-time.Minute).UnixMicro()
	r.submit(r.commit(alice, 0, 1))
	r.jumpTo(restored)
	r.submit(r.commit(alice, 1, 2))
	id := r.must(Command{OpenExtent: &OpenExtent{Node: node, Stores: []model.NodeID{node}}}).Extent.ID
	r.must(Command{SealOrder: &Chunk{Last: restored, Location: model.Location{Extent: id, Length: 100}}})
	gaps, err := r.Gaps()
	require.NoError(t, err)
	r.must(Command{At: start, Upgrade: model.Version2, Gaps: gaps})
	untimed := r.Summary().Bounds.Dating
	require.WithinDuration(t, start, time.UnixMicro(untimed.Micros(1)), 2*time.Hour)
	require.LessOrEqual(t, untimed.EndMicros(1), untimed.Micros(restored))
}
